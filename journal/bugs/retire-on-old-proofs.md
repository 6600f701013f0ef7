# A peer retired on the proofs of holders that had died

**Found by** a tester, which is a model, on real processes.

**How it showed.** A peer on a slow line had handed over most shards when the other holders of one died. It finished the rest, and `retire` said that the folder
could go, with the last copies of 3 to 8 blocks in it.

**Cause.** A shard that had been proved once stayed proved, whatever became of its holders.

**Fix.** Passes are kept for each holder, and every plan works out afresh whether 8 of them still stand. Every drop, and the end of a retirement, is one job, the *release*.
It asks each of those holders for a summary at that moment, and refuses old passes.

A plain limit on a proof's age would never let a large peer end, since its first proofs expire before its last are made. And it would read the disks
of 8 holders again and again while one shard holds things up. So age is judged only when all else is ready, and the limit grows with the time that the proofs took.
A holder that falls silent and comes back keeps its pass, or a flaky line would undo hours of work.

**Cost.** One more round trip for each drop. The count of shards left can rise.

**Tests.** `TestARetirementDoesNotEndOnTheProofsOfTheDead`, in `internal/replica/repair`. The simulation's checker counts the real copies at the release, and no longer at the proof.
