# A passing write error on ext4 left the data files zeros

**Found by** a tester, which is a model, on real processes. A thin volume refused writes for half a minute. The peer recovered and emptied its journal. After a remount, 109 of its 110 data files were all zeros.

**Cause.** After a failed fsync the store wrote the journal's bytes again, synced, and trusted that. On ext4 the failed write leaves its extent unwritten and its pages cached.
Writing those pages again succeeds, and never converts the extent. The test disk knew only the documented half of Linux's behaviour.

**Fix.** A replay ends by dropping the files from the cache and reading every write back from the medium. If one is missing, it goes round again, and what is missing even then is [salvaged](two-bad-sectors.md).
The journal is emptied only after that.

Two more of the kind turned up on reading. A `Put` that had failed to mend damage from the journal went on to commit, which cleared the journal's doubt. And a start with an empty journal trusted the
end of a file whose direct write had failed.

**Tests.** With the test disk acting as ext4 does, `TestAFailedFsyncLosesNothingConfirmed`, `TestDiskFailsForAWhileAtEveryWrite` and `TestCrashOrFailureAtEveryWriteOfTheJournalsLaps` failed.
`TestAPutDoesNotPassOverAFailedFsync` is new.

**Cost.** A start after a crash, and the end of a fault, read the journal's bytes once more, and leave the cache of the data files cold.
