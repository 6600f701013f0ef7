# Somebody else's large file made a start delete every shard

**Found by** a tester, which is a model, on real processes. With a backup as large as the capacity in its folder, a last holder deleted all its shards, and then exited.

**Cause.** A start dropped shards until the folder fitted, and found out only at the end that this could not help.

**Fix.** [A start deletes nothing](smaller-capacity-drops-last-copies.md).

**Test.** `TestAStartOverTheCapacityDeletesNothing`.

**Cost.** The file is counted until the next start, so the peer hands shards over even if it is removed meanwhile.
