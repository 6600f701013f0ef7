# Three faults of a folder held it until `--abandon`

**Found by** a checker, which is a model, [by reading and on real processes](../review-of-deleting.md).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With its manifest lost, a peer never dropped a shard again | A drop waited for all that a retirement does. But it removes only files that are there | It drops, and keeps the shard's code, which a file that is away may need. It also keeps a shard whose bundles have unlisted bytes, since a missing journal may have their heads | `TestAStoreThatHasLostItsManifestCanFreeRoom` |
| A journal that was away after a crash held a retirement even once it was back | The next journal took its name, so nothing could tell that it had returned | Meanwhile the store writes `interim.TAG`. A start that finds the old one empties the interim one, and replays it | `TestAJournalThatIsBackEndsTheWait` |
| A bad sector in unindexed locators held its shard for good | It might hide any locator. Yet missing ones hold nothing, since peers rebuild them | After 5 minutes those count as missing, if the disk gives the rest of the file | `TestABadSectorInLocatorsHoldsItsShardOnlyWhileItMayPass` |

The second hid a worse fault: the journal that was put back was replayed at its old offsets, over frames that had been confirmed since.

**Cost.** A peer with no manifest never frees the code of dropped shards.

**What cannot be told.** Without its manifest, a folder is the same as one that has also lost data files. So it still retires only with `--abandon`.
A bad sector in unindexed pages or tiles still holds its shard, since an earlier release may have written items there that the manifest does not name.

## What a tester of these fixes found

The tester is a model, and used real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A journal that was put back on a full peer was never served, and `--abandon` gave up its 40 blocks | My first fix made it a file of salvage, which needs room | It is replayed like any other | `TestAJournalThatIsBackIsServedWithoutRoom` |
| One that an earlier release had done without still overwrote newer blocks | Only a journal that was known to be away was handled with care | A replay that finds another frame in a write's place sends that file's writes to a stand-in | `TestAnOldJournalOverwritesNothing` |
| One that was away with the manifest was never missed, and 30 blocks were lost | Only the manifest told of a crash | With both away, the stop counts as a crash | `TestAJournalThatWasAwayWithTheManifestIsMissed` |
| A manifest that came back after drops filled the folder, and no drop could be saved | Every index was written anew, before the longer manifest had its room | The manifest is saved first, and only tables of several files are listed afresh | `TestAManifestThatIsBackTakesNoRoomForIndexes` |

**Cost.** A start after a crash reads the journal and the places of its writes once more. Doing that within the replay took too many open files.
