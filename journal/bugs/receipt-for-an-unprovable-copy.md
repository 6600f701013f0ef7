# Peers signed for blocks that they could not prove

**Found by** a new test of the cure for each kind of loss, on its first run.

**How it showed.** Every holder had lost an epoch's hashes. A bridge with an empty folder ran over those blocks and exited with 0, and they were still refused.

**Cause.** A peer saw that it could not prove its copy, and fetched the item again. Its store found the old frame sound and kept that, with the short stub. The peer signed. The bridge was gone before anybody had asked it for the hashes.

**Fix.** A peer that has unprovable items asks an offer's sender for the hashes, and signs only for what it can then prove.

**Test.** `TestEachLostItemFailsTheCheckUntilABridgeHasRun`, for epoch hashes and a bridge that starts afresh.

**Cost.** A few round trips for an offer, only while the peer lacks hashes.
