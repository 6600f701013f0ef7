# A backfill used up a peer's descriptors, and it could not start again

**Found by** a tester, which is a model, on real processes with the default 65,536 shards and a limit of 4,096 open files.

**Cause.** A file stays open until it is synced, so that a failure to write it back is not forgotten, and nothing bounded how many a lap of the journal touched. Recovery and replay opened more before they synced any.

**Fix.** `disk.Dir` keeps to half of the process's limit. At that point a writer syncs some files early, so that they can be closed. A failure is kept for the file's next `Sync`. If the process
runs out all the same, the folder closes what it can and tries again.

**Tests.** `TestAStoreKeepsWithinTheLimitOnOpenFiles` writes and replays under a limit of 64. Also `TestTheFailureOfAnEarlySyncIsReported`.

**Cost.** Up to twice the fsyncs in a backfill, and only where a lap touches more files than half the limit.
