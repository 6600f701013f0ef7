# Places are filled outside the share

**Problem.** [One bound](one-bound-for-repair.md) cured the collapse by giving repair a share of 16 to 64 KiB/s on busy cores. On 100 machines that met three waves of deaths, a peer then repaired 12 to 18 items a second, against 150 in the load, for the same processor time.
Six minutes after the last wave, 83 of 256 watched blocks were still under 8 copies. A peer pays its upkeep however little it copies, and that upkeep keeps the share low.

## Options

A study (by a model) ran these on 66 peers of 35 MB, of which 27% die, with 24 on each of two cores. The figures cover 200 s.

| option | items a second | for a CPU-second | % of blocks under 8 honest copies at the end |
| --- | --- | --- | --- |
| no change | 7.6 to 8.4 | 505 to 626 | 65 to 67 |
| **a place takes one sync at a time, to its end, outside the share** | 18 to 19 | 1,041 to 1,141 | 2 to 10 |
| a least share of the holdings in 300 s | 18 to 19 | 901 to 1,057 | 5 to 14 |
| the second, with shorter timeouts | 16 to 18 | 733 to 912 | 18 to 32 |
| an account for audits | 10 | 505 to 621 | 61 to 62 |
| plans 3 s apart | 8 to 9 | 520 to 629 | 67 to 69 |
| no checks of smaller copies | 9 | 624 | 66 |

The higher least share bounds nothing at 200 MB, where it allows more than the load's rate. A window slows as the machine does, so it was chosen.

## What was built

1. **The lane `places`** draws on no share. On a busy peer it runs one sync, or a second for a scarce shard. It is shut while the peer, most of its partners or the source are filling, and while a partition is suspected. The bulk lane is left to mirrors.
2. **[Debts fall with the share.](bugs/a-busy-peer-copied-nothing.md)**
3. **The recruit obeyed,** and that was [taken out again](#obeying-lost). After a grave nudge it pulled from the sender, however many hosts claimed the shard. The holder no longer subtracts hosts that stall from its count, and that stays.
4. **A rescue's nudges, listings and pulls have the class of its replies.**

## What each step gained

Every run shared its cores with other work, at a load of 70 to 290 on 32 cores.

The study's rig ran again with about 100 MB on each peer, two builds side by side. The figures cover 220 s from the first death. No run refused any of its 1,347 requests.

| build | items a second: 50 to 120 s; all | for a CPU-second | % of blocks under 8 that serve, at the end | five honest copies after | p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| before | 12; 24 | 1,347 | 57 | 200 s | 186 / 660 |
| step 1 | 61; 46 | 2,513 | 8 | 90 s | 165 / 580 |
| step 1, again | 69; 46 | 2,531 | 4 | 110 s | 151 / 561 |
| all four | 70; 44 | 2,561 | 14 | 100 s | 152 / 545 |

Steps 2 to 4 were not timed one by one on it, since together they changed nothing there.

| in the simulation | before | step 1 | steps 1 to 3 |
| --- | --- | --- | --- |
| two liars beside a last copy on full cores: cases under five copies at 45 s | 11 of 72 | 0 of 72 | 0 of 264, both with and without the count of stalling hosts |
| a fifth die on full cores: time to 8 copies | over 300 s, 6 of 6 | | 61 to 78 s, 12 of 12 |

So step 1 is what mends the two liars: the third to fifth copies no longer wait for the share. Step 3 showed no gain of its own outside a backfill, and the study's trial of it alone had 3 failures of 72.
Step 4 showed none either. With all four, the test of a rescue in a flood passed 120 runs of 120, in 42 s at worst of its 45.

With the design's churn times its weight, on 28 peers whose cores were 80% busy, the mean stayed at 8.2 to 8.6 copies in the last two minutes. Ten of 600 blocks were on four hosts in one sample of 14. All 327 answers were right.

### On the collapse's rig

Each row is one run, with four busy loops on each core. The rig's peers used to count as filling throughout, so it now has `REST_S`.

| build | peers are filling | most requests at their deadline in any 10 s after the heal | syncs for last copies, 20 to 60 s after it | p50 in the last 10 s, ms |
| --- | --- | --- | --- | --- |
| before | no | 1% | | 270 |
| all four, before the first two fixes below | no | 1% | | 351 |
| before | yes | 1%; 1%; 1% | 14; 352; 359 | 187; 227; 239 |
| all four | yes | **25%**; 1%; 1% | not counted; 406; 364 | 460; 263; 200 |
| without step 3 | yes | 1% | 372 | 264 |

Every run recovered. The one with 25% met the heaviest other work, and had the worst waits before any fault. [Earlier builds](giving-way.md#on-the-collapses-rig) had 1 to 18%. It is not explained, and three runs a side do not clear the change.

**A wrong guess.** The first pair of counts, 406 against 14, seemed to convict step 3, and it was taken out. The next runs showed that 14 was the exception, and it was put back.

## On 100 machines, and why it was kept

[One hard tenth](hard-tenth.md) ran all four steps. Repair went from 14 to 27.5 items a second, and watched blocks that ended short from 83 to 38. Calm waits were unchanged, and nothing stalled or collapsed.
But the p99 over the whole run rose from 742 to 1,590 ms, and refusals from 0.15 to 0.23%. That run also had a partition, which the earlier one had not, so the cost of this change alone is not known. It meets no target but that for memory.

It was kept, since blocks that stay on three or four copies can be lost, and a slower trace cannot. Copying that gives way to clients is the next thing to build.

## Obeying lost

[A reviewer](review-of-places.md) showed that a slow holder's false alarm tied a recruit to it: 140 to over 320 s to fill, against 10 to 30. The rule had shown no gain of its own, so it is gone, and [its patch](../experiments/scale/obeying.patch) is kept.
A recruit treats an alarm as it did before. **No tenth has run without the rule.** The reviewer's test, `TestAnAlarmDoesNotTieARecruitToTheSlowestHolder`, now passes.

## What failed

- **Only the majority's word shut the lane.** A peer that a bridge passes over sees one partner grow long before it has polled most of them. In the simulation, such peers made dozens of syncs outside the share in a backfill's first 20 s. The source's own word now shuts it too.
- **The recruit that obeyed did not pull from the holder.** Once places needed no share, any claimant would do, and it drew one by chance. A source that a loss calls for now goes first among whole copies.
- **The highest class passed the breaker.** With 100 endpoints behind one bottleneck, 12% of packets were lost and 81% of pings late. The breaker now holds every class but clients': 0 to 1% of each.

## What is left

- **A backfill shuts the lane,** so there the sixth to eighth copies still come at the share. In a case where 7 of 16 peers die in a backfill, every block had five copies within 35 s. But after 330 s one block of 300 was under 8 on shared cores, and 71 were beside two busy loops on each core. The earlier build was not run beside it.
  Opening it for a holder that has been silent for 45 s was weighed, and not tried: with small shards one sync for each plan is no faster than the share, and false deaths once stalled the load.
- **The planner has grown by 8 lines,** with one more lane and no new timer or flag. The account for losses, turns and prepayment were to go, but a backfill still needs all three.
- **A place that a liar holds is given up late.** The timeout still allows for copying at the share: ten minutes on a peer whose clients wait. In the rig, the shards that stayed short had only full peers and liars left near them.
- **Mirrors and spare copies** wait while a place is being filled, which is now whenever one can be. Before, they ran between a place's turns.

## Open tests that passed with nothing fixed

A test's seeds draw other runs after any change to the planner, so a few fixed ones can all come to pass.

| test | with more seeds, before this change | after it |
| --- | --- | --- |
| `TestHeavyShardsNeedLineTimeOnlyForLastCopies` | 3 of 28 fail | the same three do, and the test now has them |
| `TestASlowLastHolderThatDoesNotKnowItsSpeedNeedsOnlyItsLinesTime` | 1 of 64 | 2 of 64 |
| `TestTricklersAddNoTimeToARescue`, which never passed | 13 of 64 | 14 of 64 |

`TestTheSmallSideOfALongPartitionAtMostDoubles` passed 6 runs of 6 before the change. It has one seed, and why it passes was not found.
