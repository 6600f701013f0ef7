# In a load, owners that claimed nothing were no loss

**Found by** a checker, which was a model, from reading the planner. It was shown in repair's simulation, and not on real processes.

| while a bridge fills other shards | at first | once dwindling holders counted as a loss | now |
| --- | --- | --- | --- |
| all holders of a shard but one restart without it: time to five copies | 10 s on 2 seeds of 4, and else 290 s, when the load ended | 9 to 14 s | 6 to 11 s |
| the same, and they then deny everything | 64 to 299 s | 60 to 134 s, on 20 seeds | 21 to 40 s on 18 of those; 61 and 68 s |
| all but five restart without it: 8 copies after 2 minutes | | on 1 seed of 4 | on all 4 |

With no load, the second case takes 19 to 37 s on 40 seeds.

**Causes.**

1. A claim was compared with the last one only if the summary had a claim. So an owner that lost one item was noticed, and one that lost them all was not.
2. In a load, only a silent owner made a scarce shard urgent. So each denier kept its place for 45 s, and not 10.
3. In a load, a peer with no place was not nudged, which reset its count of nudges. Its time runs from the first nudge, so a recruit that ran out of time got its place back at once.

**Fix.** A missing claim counts as an empty one, if the summary's window covers the shard. An emptied owner counts as a dead one does. A peer that has been nudged goes on being nudged.

**Cost.** A former owner that drops its surplus in a load now sets off one round of syncs. That was not measured on a large load.

**The late seeds.** The holder sent the shard to four deniers in the 5 s before it found them out. For a minute it then ranked the shard as having five copies, behind all its others, and refused the honest recruits.
What a puller has been sent now counts only while that puller is sound. Of 160 seeds, 159 are in time.
The other, 67, leaves three honest hosts, so five copies cannot exist. It was dropped from the test's list.

**Tests.** `TestALastCopyIsAlwaysRescuedInTimeWhenAllOtherOwnersTurnDeniers`, `TestALastCopyIsRescuedDuringABackfillWhenOwnersClaimNothing` and `TestWipedOwnersAreRefilledDuringABackfill`.
