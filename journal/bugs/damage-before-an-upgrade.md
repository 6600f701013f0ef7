# Damage from before an upgrade was in no list

**Found by** a tester, which is a model, on real processes. While a last holder was stopped for its upgrade, one file went, one was cut, and two bundles got a bad bit. `retire --abandon` listed nothing, and 12 of 48 blocks were on no peer.

**Cause.** A folder's first manifest took only the bundles that were sound, or that an index listed.

**Fix.** It also takes each bundle of an earlier release's file that has a sound head and a bad body. That holds back a drop like any other that is missing.

**Test.** `TestABundleThatWasDamagedBeforeAnUpgradeIsSuspectedLost`. **Cost.** None.

## Files that were removed or cut

**Found by** the same tester, and by another (a model), whose copy of a folder of the fourth release broke off before `tiles-*`. The peer retired, and no peer had its tiles.

**Cause.** Nothing names the items of such a file. The fourth release's manifest has only its name and size, and the first two have no manifest.

**Fix.** The first start takes a table that has lost bytes to have had every item that its shard can have, among the blocks that the folder spans. That doubt ends like any other: the file comes back, or others supply or show the items.
With no manifest, a shard's index or its locators are the sign that it may have had bundles. A peer can rightly have only locators, so that case raises no alarm, and covers only blocks of which the folder has a locator.

A new tester (a model) found two faults in the first version. A whole folder waited for a gap in the chain, which that last rule ends (`TestAWholeFolderWaitsForNoGapInTheChain`).
And a kill in the first start forgot the loss, so the manifest now says that an upgrade is under way (`TestAnUpgradeThatIsCutShortForgetsNoLoss`).

**Rejected.** Marking the shard as unknown. A folder that repair had long since refilled could then never drop it.

**Tests.** `TestWhatWasLostBeforeAnUpgradeIsSuspectedLost`, `TestBundlesThatAFolderOfTheFirstReleaseHasLostAreSuspectedLost`, and `returns/upgraded_without_tiles.py`.

**Cost.** Such a folder may wait for items that it never had, if no peer has them either. `--abandon` then lists those too. A whole one waits for a block whose bridge stopped between its locators and its bundle, until a bridge places that.

**What cannot be told.** A folder of the first two releases that has lost every file of a shard is the same as one that never had the shard.

## Blocks of which it has no locator

**Found by** a further tester (a model). Among 24 peers, the rule of located blocks missed a third to a half of the files of small blocks, and the last holder retired.

**Cause.** A peer has a third of the shards there, so many a stored block has no locator in its folder.

**Fix.** Such gaps are short, and a backfill's are long. The start works out from the steps between located blocks how likely each gap is by chance, and takes its blocks for stored unless that is under 1 in 10,000.

**Rejected.** Calling a gap real only if it has a block of a shard whose file is there. A young chain has one block to a shard, so no gap would be real.

**Tests.** `TestLostBundlesAreInDoubtWithoutTheirLocators` and `returns/lost_bundles_without_locators.py`.

**Cost.** A whole folder also waits for a real gap of a few blocks, if it has locators and no bundles of their shard, until a bridge fills that.

**What cannot be told.** Blocks after the last that is located, since the chain may end there.

**Open.** A short gap from block 1 passes for chance. So a whole folder retires only with `--abandon` if its bridge had `--from 10`, as a new tester (a model) showed: `TestAWholeFolderWaitsForNoBlockBeforeTheNetworksFirst`.
I took that gap out, and a further tester's last holder then retired over a lost block in it. Nothing in the folder tells the two apart, and a wait is better than a loss, so it is back.

## Smaller faults

A tester (a model) found these by reading.

- An index with no data file was deleted even if the manifest that records the loss could not be saved. It now goes with that save: `TestAnUpgradeOnAFullDiskForgetsNoLoss`.
- For a missing journal of an earlier release, the advice named a file of version 5, which had never existed. It now has `v*`: `TestTheAdviceFitsAnOlderReleasesJournal`.

## Asking the network

The rules above guessed from one folder, and erred both ways: a shard that was wholly lost, or blocks after the last locator, left no trace, and a short gap from block 1 passed for a loss. Two open tests asked for both to end.
From the folder alone that is impossible. A folder that has lost every file of a shard has the same bytes as one that never had the shard.

**Fix.** The manifest keeps one bit for good: this folder once had none. Before such a folder retires, it takes a census, and looks in every shard for locators of the blocks whose bundle nobody showed.
Each locator is fetched and proved, so a liar can add no block. Those blocks become doubts, which end as any other. `closeChanceGaps` and `locatedBlocks` are deleted.

| option | why not |
| --- | --- |
| wait for every block of the expected list that nobody has | a whole folder would wait for `--from`, `--to` and every gap of a backfill |
| a census before every retirement | all of 20,000 peers are asked each time, and every peer would wait for others' losses |
| only the lost blocks of shards near the peer | after growth, an old holder can be anywhere |

**Tests.** `TestOrphansAreTheLostBlocksAndNoGap`, `TestBundlesThatAFolderOfTheFirstReleaseHasLostAreSuspectedLost`, and `returns/whole_shard_lost_before_an_upgrade.py` on real processes.

**Cost.** One census for such a retirement. If the network has lost blocks, the folder waits even for those that it never had, until a bridge stores them or it is given `--abandon`.

**What cannot be told.** A block that has lost its bundle and all its locators on every peer is the same as one that was never stored. And a folder that an earlier release upgraded has no such bit.
