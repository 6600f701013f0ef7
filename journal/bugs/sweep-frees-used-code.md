# A sweep during read errors deleted code that was in use

**Found by** a tester, which is a model, on real processes. Reads of one file failed for 40 s while a last holder dropped a shard. With the errors in a file of code, 96 of 191 blocks were lost. A second tester showed the same at a start with a smaller capacity.

**Cause.** A table had one flag for "something was unreadable", and nothing that deletes looked at it. An unreadable bundle counted as naming no code. A file of code was rewritten with only what it listed, and a frame whose read failed was copied as zeros.

**Fix.** A table keeps *omissions*: each frame that is unread or set aside, and each unread stretch of unknown content. A shard that has any is not dropped. A sweep counts their code, and waits if it cannot read their lists of code. It rewrites a file only from frames whose checksums pass.

**Tests.** `TestASweepKeepsTheCodeOfWhatItCannotRead`, `TestAFailureAtEveryCallOfASweepLosesNothing`, `TestASuspectedLossEndsOnlyWhenOthersShowAllOfIt`.

**Cost.** A last copy that is never readable again keeps its shard on the peer. If its first sector is the bad one, no code is freed until somebody supplies it. A bad sector that hides a head which no index has holds its shard for an hour from each start.

**Wrong guess.** The first idea for a way out was that the peer's holdings equal those of the proved owners. But owners that copied from a last holder lack exactly what it cannot read. So others must show the very items.
