# Four ways to lose the record of what a peer held

Found by a checker (a model) that had not written [the manifest](../deleting.md), by reading, and shown by tests of the store. None was released.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| after a power loss the journal was removed. Confirmed items were gone, and nothing held back a retirement | a missing journal passed for an empty one | the manifest says whether the store was closed. If not, a missing journal is a lost record | `TestAJournalThatIsGoneAfterACrashIsMissed`, `TestAClosedStoreDoesWithoutItsJournal` |
| a peer that had found none of its files began a new store. The old files were put back while it ran, and it would have retired over them | files with another tag were passed over in silence | they hold back drops and a retirement | `TestTheFilesOfAnotherStoreAreSuspectedLost` |
| both files of the manifest were removed or damaged under a running peer. After a restart it could never drop again | the manifest was saved only when it changed | it is saved again when a file is missing, and at a stop | `TestARunningStoreSavesAManifestThatIsHarmed` |
| with all of the store's files moved out, a peer retired at once, and 24 of 24 blocks were on no peer | the folder passed for new | `identity` records the store's tag. An empty folder with that tag has a lost manifest | `TestAnEmptiedFolderDoesNotPassForNew`, `FILES=store harmed_last_holder.py` |

The advice for a lost manifest said that the wait ends once others have the data, which is false. It now names the way out.

**Cost.** Two more fsyncs at a stop, and three at a start.

**Why in `identity`.** A file of its own could be moved out with the rest. A folder with no identity is another peer, which has promised nothing. The bare presence of an identity would not do: a first start can crash after writing it,
and under a new tag the old files could not be put back. Such a store still drops shards, since a drop removes only files that its new manifest names.

**An earlier release's folder** that was emptied before this version first opened it had no tag, and still passed for new. A new identity now ends in the checksum of an empty tag, so one that ends in nothing is known to have had a store.
Such a peer gets a new tag, so its old files must be retired from a folder of their own. The cost: a peer of the first two releases that never stored anything, or one whose identity was written by hand in the old form, retires only with `--abandon`.
The test is `TestAnEmptiedFolderOfAnEarlierReleaseDoesNotPassForNew`.

**What cannot be told.** An earlier folder that keeps its journal, and has no `roll.*`, records nothing of the data files that were taken from it. It is the same in every byte as one that had dropped those shards.

**A first start that failed.** A tester, which is a model, found that the last release leaves an identity with no tag if its first start fails. So does its `notary` command. Such a folder now retires only with `--abandon`, which loses nothing there.
It is the same in every byte as an emptied folder of the third release. I tried the times: an untouched folder was last changed when its identity was written. But in 5 tries of 6 the two were equal, as they are when an identity is copied to an empty folder.
Taking it for new would bring back the loss above, so the wait stays. The advice no longer says that such a peer drops nothing, and names this case.
