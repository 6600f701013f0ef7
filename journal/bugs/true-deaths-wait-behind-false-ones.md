# True deaths waited behind false ones

**Found by** the drill `rescue`, with 60 peers in a backfill on 2 cores. Seeds 12 and 13 took 48 to 60 s against a promise of 45. Before [losses were bounded in a load](../nudges-in-a-load.md#slow-machines-pass-for-dead) they took 31 to 39.

**Causes.** A log of every plan showed nine in ten to be overdrawn, and four faults.

- A loss stayed urgent only with a quarter of the shard's peers silent. Four of an item's five signers can be less than that: a simulation kept a last copy alone for the whole 45 s.
- A loss that was put off lost its urgency for good, though the deaths after the first are noticed only a moment later.
- Recruits put off what the holders took for urgent, since they had never watched some of the dead.
- Urgent rescues were charged too, so the debt had no bound, and neither had the "five minutes" that other losses waited.

**Fix.** A loss is *grave* if three hosts that had the shard or a place are silent, or two have been for 10 s. It then waits for no share, is not charged, and its nudges say so.
No exact test exists, since a slow host and a dead one differ only in time. With fewer silent, an item has three of its signers left, and four after 10 s.

| rule | seed 12, s | seed 13, s |
| --- | --- | --- |
| a quarter of the peers silent | 56, 49, 49, 49 | 60, 57 |
| three hosts silent; urgency comes back; no charge | 36, 38 | 46, 59 |
| also two for 10 s | 36, 43 | 39, 43, 49 |
| **also the nudge says so** | 37 | 24, 37, 38, 53 |
| before any bound | 39 | 31, 36, 37 |

Waiting a whole patience of 45 s to call a host dead was the first idea, and would use up the promise. Three hosts alone did not do: in seed 13 two deaths leave four honest copies.

**Left.** One dead host, a wiped disk or a shrunken claim can still wait five minutes while the share is overdrawn, unless one copy is left.
This rule has not met a load on many machines: the load of 100 ran without it. Where one shard has two machines that stay silent, it syncs as it did in the stalled load.

**Tests.** `TestTrueDeathsAfterFalseOnesAreMendedInTime`, `TestALossThatWasPutOffIsTakenUpWhenItProvesTrue`, `TestWhichLossIsCalledGrave`, `TestHowFarALossMayOverdrawTheShare`.
