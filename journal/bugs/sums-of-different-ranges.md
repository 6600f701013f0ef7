# A slice that was run again restored no locator

**Found by** a tester (a model), on real processes, in 3 runs of 3: 44 to 55 locators were on no host after every rerun had exited with 0.

**Cause.** A slice added up its runs that lay wholly within the range, and compared that with the peers' count of the whole range. Runs are joined up to 2,048 blocks, so the edges were left out, and of a short range everything.

**Fix.** No sum is compared. A [ledger](../one-answer-to-stored.md) has exactly the range's blocks, for each shard.

**Cost.** A rerun on a part of an earlier range reads that part again, once.

**Test.** `TestARerunOfAShortRangeRestoresItsLocators`.
