# One incomplete header stopped the follower

**Found by** a tester (a model), on `a598475b`, with a proxy that dropped `mixHash` once.

**How it showed.** The follower stored the block under another hash, and then blamed a reorganisation for good.

**Cause.** go-ethereum's `ethclient` takes `mixHash`, `nonce` and `miner` as optional, and drops the answer's own hash.

**Fix.** The follower decodes the answer itself. The header must lead to the answer's hash, and the body to the header's roots, or it asks again.

A folder that ends in such a block is mended. If the stored header with those fields filled in is the node's, the block is dropped and read again. No attester can have signed it, since no node has its hash.
Dropping any block that the node disowns was rejected: a wrong node could then erase signed blocks that a pruned node no longer has.

**Cost.** The transactions' root is worked out once more, beside the download.

**Tests.** `TestABlockIsTakenOnlyIfItLeadsToItsHash`, and `TestANetworkThatAReleaseHadStoppedGoesOn` on the folders that the release left.
