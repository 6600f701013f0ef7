# Half of viem's waits for a receipt failed, with no fault

**Found by** a tester (a model). On a chain of a block a second, 27 of 635 polls of an unknown hash were `unavailable` within 40 ms, and 9 to 16 of 20 waits failed.

**Cause.** Peers learn of a checkpoint before they have its block's table. A search of the new blocks alone then got no row, took that for a network with no index, and gave up at once.

**Fix.** Only a search from block 0 draws that conclusion; any other reads the blocks' heads. If one of the newest 128 blocks is itself missing, the search is tried again each second until the deadline. To try again after every failure would make each unknown hash wait the whole timeout wherever the index is incomplete.

That left 2 of 200 waits failing in one run of two. At 64 blocks one table covers the whole chain, so while it was on its way no row came: 19 of 6,387 polls, all at that block. A search now waits for such a table too.

**Cost.** While a new block stays missing, an unknown hash is refused at the timeout, and not at once.

**Test.** `TestAHashIsAbsentWhileTheNewestBlockIsOnItsWay`, `TestAHashIsAbsentWhileTheOnlyTableIsOnItsWay`, and viem's waits in `test/clients/following.test.mjs`.
