# A test of the index destroyed the blocks that it asked for

**Found by** CI, where "the index finds a transaction when all holders of its locator are dead" failed once. A model that studied it inferred the cause, and could not make it fail.

**Cause.** The test killed every holder of one shard of locators, among 20 peers, and wanted one of those transactions found. It was written when a shard had 8 holders. On idle cores, as CI has, a shard now has 14 to 19.
Four peers are then left, of which some lie, and the same deaths take whole shards of blocks and pages.

**Confirmed.** On a network that had filled its regions, each pick of 16 holders took the last honest copy of 13 to 26 of the 64 shards of bundles, and of 4 to 10 shards of pages.
With one such pick killed, 49 of its transactions were asked for. All 15 whose block had no honest copy left were refused, rightly. Of the other 34, 16 were found. I did not check which pages the other 18 needed.
A first try, a minute later in the network's life, found 23 of 24: more copies had been made by then. So the outcome depended on how far the copying had got.

**The new test** kills the holders only while every shard of bundles, pages and tiles keeps two whole honest copies, which is up to 14 of them. On the holders that it spares, it overwrites the locators.
It requires all 12 transactions to be traced by new clients, where the old one wanted one of any number. It keeps the old checks at the gateway.
With the index's search taken out of the client, it fails. It passed 20 runs of 20, each after the test of partitions that precedes it.

**Not shown.** The spared peers soon rebuild the locators, so some of the 12 may be found that way. `TestTheIndexFindsAHashWhoseLocatorIsLost` covers that case exactly.
