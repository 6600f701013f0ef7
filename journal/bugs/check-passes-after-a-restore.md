# `status --check` passed after every peer had gone back 900 blocks

**Found by** a tester, which is a model, on real processes.

**Cause.** The newest block is the peers' own word. They also counted its age from their start, since the time was saved only after 30 s without a block.

**Fix.** A peer keeps a file that names its own inode and time of creation, as an attester's mark does. If that is wrong, the folder is a copy, and the peer says so until a bridge's census finds its history current.
While most do, the check cannot tell. The checkpoint's time is now also saved every 5 minutes while the chain grows, so an old snapshot is `stale` at once.

**Not taken.** To doubt every restart of all peers would cover snapshots too, but would fail each upgrade that is done with no bridge running.

**Tests.** `TestACheckOfRestoredPeersCannotTellUntilABridgeHasRun` and `TestAnOldSnapshotOfAGrowingChainIsStaleAtOnce`.

**Cost.** One more small file, and a small write every 5 minutes. After most peers have moved to other disks, the check exits with 1 until a bridge has taken a census.

**Left.** Snapshots of whole disks that are younger than `--max-age` pass until they reach it. Anybody can speak as a bridge, which only brings the old answer back.

**A tester of the fix,** which is a model, found two faults. Five restored peers beside five that began empty still passed, so five hosts now suffice while no new checkpoint comes (`TestPeersThatBeganEmptyVouchForNoRestoredOnes`).
And a released peer's saved time, which may be days behind, was taken to be within 5 minutes, so an upgrade aged the checkpoint. The file now says which kind it is (`TestAReleasedFileOfAnEarlierPauseAgesNoCheckpoint`).
Up to four restored hosts among more empty ones still pass, and so do copies that were made before the upgrade.

## The check remembers

Peers that have all gone back to snapshots send what peers send that were only stopped at that time. So only something outside them can tell.
`--check` now saves the newest signed checkpoint in a state folder, and reports `lost` while the peers know only an older one. That covers snapshots, old releases' copies, and any mix with empty peers.

**Tests.** `TestACheckFailsOnSnapshotsThatAreBehindAnEarlierCheck`, and `HOW=old WATCHED=1 tools/rollback_still_passes.py` on real processes.

**Cost.** One small file in the cache folder. If that cannot be written, the check warns, and runs as before.

**Left.** A machine that has run no check since the snapshots cannot know. Nor can it after the root file has changed.

A tester (a model) found two faults. The record left out the bootstrap peers, so a second network of the same chain was called lost for being behind the first. It is now kept for each root file.
And after a devnet's whole chain was put back, the advice could not help. The message now names `--state`.

## False room cannot be found out

Seven full hosts and five that lie about room say just what seven full hosts and five new ones say, and the latter is the manual's cure for `full`. Only a write tells them apart, and `status` has no block to write.
A rule that discounts a share of the hosts would fail the cured network too. So the check says `full` once a block goes unstored, which loses nothing: that block was never confirmed.

**Since replaced.** [freshness.md](../freshness.md) has the design that ended birth files and false room.
