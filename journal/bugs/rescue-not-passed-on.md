# In a backfill, recruits did not get a rescued copy from each other

**Found by** a tester, which was a model, on real processes. A last holder on 1 Mbit/s sent its 7.4 MB three to six times, and five copies took up to 493 s.

**Cause.** In a load, an owner syncs once with each holder. The recruits spent that on each other while they were empty.

**Fix.** While a holder that is owed a sync is busy or slow, the peer also pulls from any other that differs. The owed one is tried first, so that this ends.

**Rejected on paper.** A recruit could nudge the others whenever it has pulled something. But each sync brings some items that the bridge was about to write, so the nudges would never stop.

**Test.** `TestARescuedCopyIsPassedOnDuringABackfill`. The tester's case then took 105 s and 11.2 MB, as with no backfill.

**Cost.** Meanwhile repair races the bridge for that shard. A holder that refuses for ever keeps that up.
