# A full peer's history outgrew its reserve

**Found by** a tester, which is a model.

**How it showed.** A full peer of 40 MB followed the chain for 160 epochs. It could then save no checkpoint, said "all is well", and a restart took it back by 34,000 blocks.

**Cause.** Every epoch added a file of 20 KB, even if the peer had stored nothing in it. A refusal by the quota was no fault of the store, so health did not show it.

**Fix.** Beside a full store, the log saves only the epochs that the store has items of, or cannot tell. In a folder that is already out of room it
removes the others. A history that cannot be saved shows in the peer's health.

**Tests.** `TestBesideAFullStoreHistoryStaysWithinItsRoom`, `TestEpochsThatNoItemNeedsMakeWayForTheTip`.

**Cost.** A full peer has fewer epochs to give to peers that were away. Those keep their remnants.
