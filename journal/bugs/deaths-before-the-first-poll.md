# After deaths early in a backfill, a last copy stayed alone

**Found by** a model that tested real processes: half of twelve peers were killed in a backfill's first seconds, and a bundle was still on one host after 90 s, in 5 runs of 7.

**Cause.** In a backfill only a loss opened a shard to repair, and a silent peer that had never given a summary was no loss, since a liar may have invented it. A holder that had just got the shard had heard from nobody.

**Fix.** Such a silence is a loss if it begins within 45 s of the shard's coming here. Inventions then cost one comparison of a nearly empty shard. A later one is missed only until its gap is filled
in [spare time](../spare-time-repair.md), which no longer waits for the backfill to end.

**Test.** `TestDeathsBeforeTheFirstPollLeaveNoCopyAlone` fails on all 8 seeds on the release. `test/system/cases/backfill/deaths_before_first_poll.py` runs real processes.
On the release it showed the fault in 5 runs of 9, and 3 more gave no verdict. On three builds with the fix it did in none of 26, and 13 more gave no verdict.
It shows only if the kill comes within about 2 s of the first write, so its bridge first loads a short range at full speed.
