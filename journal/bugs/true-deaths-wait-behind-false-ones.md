# True deaths waited behind false ones

**Found by** the drill `rescue`, with 60 peers in a backfill on 2 cores. Seeds 12 and 13 took 48 to 60 s against a promise of 45. Before [losses were bounded in a load](../nudges-in-a-load.md#slow-machines-pass-for-dead) they took 31 to 39.

**Causes.** A log of every plan showed nine in ten to be overdrawn, and four faults.

- A loss stayed urgent only with a quarter of the shard's peers silent. Four of an item's five signers can be less than that: a simulation kept a last copy alone for the whole 45 s.
- A loss that was put off lost its urgency for good, though the deaths after the first are noticed only a moment later.
- Recruits put off what the holders took for urgent, since they had never watched some of the dead.
- Urgent rescues were charged too, so the debt had no bound, and neither had the "five minutes" that other losses waited.

**Fix.** A loss is *grave* if three hosts that had the shard or a place are silent, or two have been for 10 s. One that has restarted in the last minute counts as dead, since its disk may be empty.
Such a loss waits for no share, is not charged, and its nudges say so.
No exact test exists, since a slow host and a dead one differ only in time. With fewer silent, an item has three of its signers left, and four after 10 s.

| rule | seed 12, s | seed 13, s |
| --- | --- | --- |
| a quarter of the peers silent | 56, 49, 49, 49 | 60, 57 |
| three hosts silent; urgency comes back; no charge | 36, 38 | 46, 59 |
| also two for 10 s | 36, 43 | 39, 43, 49 |
| **also the nudge says so** | 33, 37 | 24, 37, 38, 48, 53 |
| before any bound | 39, 41 | 28, 31, 36, 37 |

Waiting a whole patience of 45 s to call a host dead was the first idea, and would use up the promise. Three hosts alone did not do: in seed 13 two deaths leave four honest copies.

The two late runs of the last rule were beside hundreds of other threads. In a late shard of each, no peer had put anything off. In one, recruits counted five to seven copies while the last holder counted one.
So the regression is smaller, and not shown to be gone. The rule for restarts came after these runs.

**The load.** `experiments/scale/strained 300` stored everything in 62 s with the old rule, in 47 with the third, and in 118 with the last. Those are one run each, under very different loads from outside.
The last was slow from its first seconds, so the rig's death at 60 s fell inside it. Repair copied at most 5 items a second on a peer in all three.
With the rule for restarts and the death at 25 s, it had stored 4,711 of 4,800 blocks after 67 s and all after 141, and repair rose to 41 items a second afterwards.
The old rule had stored 4,505 after 68 s, and that run was stopped before its end. So the load ends, and it is not shown to end as soon.
No load on many machines has met this rule. A shard with two machines that stay silent syncs as it did in the stalled load.

**Since then** [one bound](../one-bound-for-repair.md) has replaced the overdraft, so no loss is put off.

**Tests.** `TestTrueDeathsAfterFalseOnesAreMendedInTime`, `TestWhichLossInABackfillPassesTheShare`, `TestALossDoesNotWaitForOtherWorkToBePaidFor`, `TestWhichLossIsCalledGrave`.
