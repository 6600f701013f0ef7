# Five losses on peers that earlier entries admit

A model went through them by reading the code and running the tests that are named. It wrote no new fix for any.

**A locator on seven copies just after a drop.** It was seen four times in soaks, each just after a kill or a full disk, and the records are gone. It was not reproduced. `custody.MayGo` lets a copy go only on the recent proofs of eight hosts that still own it.
No rule can do better. Take two runs that agree until the last packet before the drop, in one of which a prover then dies. The dropping peer acts alike in both, so it either never drops, or leaves seven in that one. Seven is a death's usual result, and repair restores the eighth.
This does not show that a death was the cause in those four.

**A retirement over a last copy that left no trace.** If a block has lost its bundle and all its locators on every peer, [it is the same as one that was never stored](bugs/damage-before-an-upgrade.md#asking-the-network), so no peer can wait for the one and not the other. The folder has by then lost the block itself, so its retirement deletes no copy.
The same holds for a folder that had lost whole files before an earlier release gave it a manifest. What is lost there is the warning to put a backup of those files back. A census before every older folder's retirement could give that, at the price that each waits for all losses of the network. It is not built.
A following bridge and the peers [now report such a block](bugs/lost-data-fired-no-alert.md), if stored ones lie on both sides.

**Unread locators are dropped without proof after five minutes.** This stands. It applies only to a bad sector that no index covers, so nobody can name those locators or prove them, and the only other choice is a shard that can never be dropped.
Nothing that cannot be replaced is lost: a locator follows from its bundle's head, peers rebuild it from that, and without the bundle it leads nowhere. `TestABadSectorBlocksNoBatch` holds the five minutes.

**A data file that is put back during a write.** This was fixed when [file names stopped being reused](deleting.md), and the list of open finds was out of date. `TestAFileMayArriveAtAnyMoment` puts the file back at each disk operation.

**Every copy of an epoch is lost.** Its blocks [must then be refused](epochs-as-items.md#what-is-impossible) under a newer pin. But the loss was silent, and a bridge can mend it. It now fails `status --check` and fires an alert: `TestPeersReportLostPagesTilesAndEpochsUntilABridgeHasRun`.
