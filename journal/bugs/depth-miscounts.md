# `--depth` counted only one level of what it left out

Found by a tester (a model): it said 24 where 72 calls and logs were left out.

**Cause.** It printed the number of a call's own entries. **Fix.** It counts every level below, which costs nothing to speak of.

**Test.** `TestDepthCountsEveryLevel`.
