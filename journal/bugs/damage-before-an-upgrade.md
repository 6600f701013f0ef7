# Damage from before an upgrade was in no list

**Found by** a tester, which is a model, on real processes. While a last holder was stopped for its upgrade, one file went, one was cut, and two bundles got a bad bit. `retire --abandon` listed nothing, and 12 of 48 blocks were on no peer.

**Cause.** A folder's first manifest took only the bundles that were sound, or that an index listed.

**Fix.** It also takes each bundle of an earlier release's file that has a sound head and a bad body. That holds back a drop like any other that is missing.

**Test.** `TestABundleThatWasDamagedBeforeAnUpgradeIsInDoubt`. **Cost.** None.

## Files that were removed or cut

**Found by** the same tester, and by another (a model), whose copy of a folder of the fourth release broke off before `tiles-*`. The peer retired, and no peer had its tiles.

**Cause.** Nothing names the items of such a file. The fourth release's manifest has only its name and size, and the first two have no manifest.

**Fix.** The first start takes a table that has lost bytes to have had every item that its shard can have, among the blocks that the folder spans. That doubt ends like any other: the file comes back, or others supply or show the items.
With no manifest, a shard's index or its locators are the sign that it may have had bundles. A peer can rightly have only locators, so that case raises no alarm, and covers only blocks of which the folder has a locator.

A new tester (a model) found two faults in the first version. A whole folder waited for a gap in the chain, which that last rule ends (`TestAWholeFolderWaitsForNoGapInTheChain`).
And a kill in the first start forgot the loss, so the manifest now says that an upgrade is under way (`TestAnUpgradeThatIsCutShortForgetsNoLoss`).

**Rejected.** Marking the shard as unknown. A folder that repair had long since refilled could then never drop it.

**Tests.** `TestWhatWasLostBeforeAnUpgradeIsInDoubt`, `TestBundlesThatAFolderOfTheFirstReleaseHasLostAreInDoubt`, and `returns/upgraded_without_tiles.py`.

**Cost.** Such a folder may wait for items that it never had, if no peer has them either. `--abandon` then lists those too. A whole one waits for a block whose bridge stopped between its locators and its bundle, until a bridge places that.

**What cannot be told.** A folder of the first two releases that has lost every file of a shard is the same as one that never had the shard.

**Open.** A further tester found that the rule of located blocks misses a third to a half of the files of small blocks, among 24 peers: `returns/lost_bundles_without_locators.py`.
The rule stays, since the fourth release missed them all, and without it a whole folder cannot retire during a backfill.
