# `status --check` passed with the first blocks lost

**Found by** reading the project's own records.

**Cause.** A network may begin at any block, so the lowest block found was taken for the first that was ever stored.

**Fix.** A block's locators lie in all shards, and outlast the loss of its own. So a census asks each sound peer for locators below the lowest bundle, verifies one at a time, and reports the blocks from the lowest of those as lost.

**Test.** `TestCheckFailsOnBlocksLostAtTheLowEndButNotOnALateStart`. On real processes, with the files of blocks 1 and 2 removed, the check had passed and now names them.

**Cost.** One more summary from each peer, on a network that does not begin at block 1. Blocks that are lost with every locator still look like a later start.

**Not taken.** Failing on any network that lacks block 1 would have broken the check for those that begin later on purpose.
