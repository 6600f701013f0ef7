# A pruned node stopped the chain

**Found by** two testers (models), on `a598475b`.

**How it showed.** After `geth prune-history`, a network that held every dropped block took no new one: `block 0x0: "pruned history unavailable"`. With `--import` and a proxy that gave block 0, the follower went on, and no attester signed.

**Cause.** A whole block was asked for where its hash would do: block 0 at every poll, and each old block by attesters. No pruned node had been run.

**Fix.** If the node declines a block, its hash is asked for by `eth_getHeaderByNumber`. That comes second because not every client has it.
Block 0 is compared at the start and after each failure, and a node that has neither block nor header passes: each later hash depends on block 0's, so the check only names a cause.

**Cost.** A second call for each dropped block. An attester whose client drops headers too cannot check those blocks, and needs a quorum's checkpoint past them.

**Tests.** `TestANodeThatHasDroppedOldBlocksIsFollowed`. `test/ethereum/lifetime.test.mjs` prunes a real geth while two of four attesters are away.
