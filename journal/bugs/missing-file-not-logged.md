# The log did not name a file of bundles that was away

**Found by** a tester, which was a model, on real processes. Only `/health` named it, and that is off by default.

**Cause.** The list of troubles that make a line in the log left it out. **Fix.** It is in that list.

**Test.** A step of the monitor's test of states and log lines, which fails without the fix. **Cost.** None.
