# A pause of over a minute blamed the disk

Found by a tester (a model). A peer that was stopped for 66 s during a write logged "the data folder is failing".

**Cause.** The wait for the disk was timed by the clock, which runs while the process does not. An attester's was too.

**Fix.** Both count ticks of a second, of which a pause is one.

**Test.** `TestAStopwatchCountsNoPause`, which stops a real process.
