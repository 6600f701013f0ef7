# A gateway cut off a program that read slowly

**Found by** a tester, which is a model. While others waited for memory, a reader under 50 KB/s on a fast line lost its answer.

**Cause.** Its system asks for more only about every 128 KB. In between, it cannot be told from a caller that has stopped, and those lost their connections so that others could have their memory.

**Fix.** No patience can suit both, so the answer now loses its memory and keeps its connection. Once the caller reads on, the call is made again. What was sent is skipped, if its hash is the same; otherwise the connection is broken, as before.

**Test.** `TestAProgramThatReadsSlowlyFromAFastLineGetsItsWholeAnswer` was the open test. Its server now has a gateway's window, and not 1, since a call that may have effects is never made twice.
`TestACallerThatPausesGetsItsWholeAnswerAndHoldsNoMemory` covers batches and gzip, and `TestAnAnswerThatChangesInAPauseIsNotSpliced` the hash.

**Cost.** Such a reader costs a replay for each pause, while memory is short. An answer that holds 1 MiB is hashed and copied once more.

**Left.** The archive node's methods have effects, so it still cuts such a reader off. So does a gateway under about 4 KB/s, where a pause seems to last 30 s, and for `latest` if a block comes meanwhile.

**Later.** A new tester (a model) was still cut off in a long revert, which was taken for a failed second run, and in a batch, where the last 64 KB found no room. A revert is now an answer, and those bytes are counted without asking.
The first has a case in the test, which failed before.
