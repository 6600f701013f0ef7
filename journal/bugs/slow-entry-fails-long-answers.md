# A slow entry of a batch failed the long answers after it

**Found by** a tester, which was a model, on real processes. Behind one entry whose holders were down, 15 traces of over 1 MiB and 10 headers were all refused, with a false reason.

**Cause.** A long answer is made again at its turn, which came after the deadline. Meanwhile it kept its place among the 16 entries that run, so later ones never began.

**Fix.** An answer that has passed 1 MiB in time has no deadline, as if it had begun to be sent. It gives up its place while the batch holds under 25 MB.

**Test.** `TestEntryThatHangsFailsNoLongAnswerOfItsBatch`, which failed without the fix. The first case and its control pass.

**Later.** An entry with a long answer that also holds over 4 MiB is not kept, since 15 of those would leave no room for other requests, and it was still refused. Its second run now has a timeout of its own, until one such run of the batch has failed.
The test is `TestASlowEntryFailsNoLargeResultBehindIt`.

**Cost.** If that second run fails, its refusal comes up to one timeout late.

A new tester (a model) found that a long revert passed for such a failure, and ended the second timeouts. Now only refusals count, by the time that they took.
