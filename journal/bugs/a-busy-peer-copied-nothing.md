# A busy peer copied nothing for minutes

**Found by** a tester (a model), with shards of 275 blocks, as at 18 million. Three new peers each had one core, which two other jobs filled.

**How it showed.** Each copied 40 to 90 MB at once. Two of them then copied nothing in the 240 s that were watched, while 87 blocks stayed on 3 copies. Small shards hid it.

**Cause.** A sync may take all that the share has saved, and pays at its end. A new peer's share is high, and falls a thousandfold in ten seconds of a queue.
So the bytes were paid for at 16 KiB/s. The same debt held back repeated audits and proofs, and mirrors had one of their own.

**Fix.** Every debt falls with its share, and a sync's bytes count for less by as much as that has fallen since its start. So work takes no longer to pay for than it would have when it was allowed.
[Places no longer draw on the share](../places-outside-the-share.md) outside a backfill. With both, every block had 5 copies within 60 s, and all 140 MB were copied within 90 s.

**Not chosen.** A cap on the debt would forgive large items and proofs, which would then run four times as often on full cores.

**Cost.** A share that falls and rises again forgives some bytes. One that stays low forgives none.

**Tests.** `TestWhatAHighShareAllowedIsNoDebtOfMinutesAtALowOne`, `TestOnFullCoresPlacesAreFilledInTime`.
