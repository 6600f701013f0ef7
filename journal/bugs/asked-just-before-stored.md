# A block that is asked for just before it is stored is refused

**Found by** a tester, which is a model, in [the final record](../final-record.md). It repeated in 2 runs of 2, and on the fourth release.

**How it showed.** The refusal came at the deadline, 9 s after 8 peers had the block. A request that began after it was stored was refused too, probably because it shared that fetch.

**Cause,** by reading. A fetch decides once, at its start, whether the item must exist. If the client's checkpoint lacked the block, peers that denied it are never asked again.

**Open.** No fix was tried. The goal should learn of a newer checkpoint while the search runs.

**Test.** `batches/asked_just_before_stored.py`, which showed it in 3 runs of 3, each time as `too_recent`. Its control passed.
