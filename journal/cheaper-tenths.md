# Tenths before and after the work on speed

**Question 1,** written before the run. `7ad26e85` has never run on many machines. In the release's hard scenario, with no partition, what do its load, its repair and its clients' waits come to, and where does a core's time go? That is the baseline for the changes that follow.

**Question 2,** written before the runs. The first changes to packets, upkeep, repair, the load and clients were each measured on one machine. Together, on a hundred, do they shorten the load, free the cores and end the surge's refusals, with nothing wrong or lost? A hard tenth answers that against the baseline, and a usual one shows whether they survive a partition and destroyed machines.

**Question 3,** written before the runs. The second pair kept every promise, but a restarted peer reached 131 MB, and waits after the faults rose. Do the later changes keep the gains and mend those, in the same two scenarios?

## The runs

Five tenths ran, once each, and no machine was replaced. **The load is a quarter shorter, the surge's refusals are gone, and repair is a third faster than in the baseline.**
All four runs of the changed code kept every promise. The last hard one left no watched block short of 8 copies, but still misses four targets: the median wait, repair's rate, the calm core, and memory.

A hard tenth has 780 s of traffic, five times as heavy from 120 to 150 s. A fifth of the machines lose power at 208 s and start again 20 s later, and a tenth die at each of 358, 478 and 598 s.
A usual one has 330 s. A tenth of the machines are destroyed at 120 s, and 30% of the others are cut off from 210 to 240 s.

| | hard: the release | hard: [baseline](../experiments/scale/results/tenth-hard-baseline) | hard: `e9183d03` | hard: [`f8e429c6`](../experiments/scale/results/tenth-hard) | usual: `e9183d03` | usual: [`f8e429c6`](../experiments/scale/results/tenth) | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| signatures a second: load; traffic | 32,504; 32,283 | 34,258; 33,439 | 32,884; 31,925 | 34,875; 33,540 | 32,340; 31,056 | 34,724; 33,162 |  |
| join, s: half; 90%; last | 60; 82; 96 | 63; 71; 90 | 59; 68; 89 | 54; 57; 62 | 68; 76; 92 | 90; 97; 104 |  |
| stored, s | 340; 404; 441 | 334; 395; 455 | 264; 291; 339 | 251; 284; 320 | 274; 300; 356 | 263; 310; 360 | 450 |
| bridges ended, s | 528; 618; 683 | 548; 627; 808 | 434; 538; 607 | 401; 512; 603 | 413; 526; 602 | 426; 555; 691 |  |
| answers checked; wrong | 157,304; 0 | 157,813; 0 | 158,848; 0 | 158,769; 0 | 61,321; 0 | 61,347; 0 | 0 |
| invalid responses; undetected | 2,952; 0 | 2,919; 0 | 2,462; 0 | 2,904; 0 | 2,179; 0 | 2,561; 0 | 0 |
| blocks lost; fewest copies | 0; 4 | 0; 5 | 0; 6 | 0; 7 | 0; 6 | 0; 6 | 0; 5 |
| refused outside the partition | 243, or 0.15% | 700, or 0.44% | 0 | 0 | 0 | 0 | 0.1% |
| warm p50 / p99 outside it, ms | 214 / 742 | 220 / 1,350 | 232 / 814 | 197 / 580 | 196 / 578 | 190 / 489 | 180 / 620 |
| watched blocks left under 8 copies, of 256 | 83 | 21 | 6 | 0 | 0 | 0 | 13 |
| the median repair that ended, s | 97 | 69 | 65 | 62 | 84 | 69 |  |
| items that a peer repairs in a second, from the first deaths | 14.3 | 31.2 | 36.5 | 41.7 | 26.0 | 27.8 | 45, if hard |
| peers' part of a core in the first 120 s, % | 26.4 | 32.8 | 24.8 | 27.2 | 23.1 | 26.2 | 18 |
| the largest peer, MB | 109 | 79 | 131 | 133 | 65 | 67 | 96 |

These are the medians of the 10 s windows' p50 and p99 in the hard tenths, in ms:

| seconds | the release | baseline | `e9183d03` | `f8e429c6` |
| --- | --- | --- | --- | --- |
| 60 to 120: calm | 196 / 539 | 194 / 528 | 190 / 482 | 180 / 448 |
| 120 to 170: the surge | 204 / 893 | 214 / refused | 198 / 562 | 182 / 446 |
| 210 to 360: after the power loss | 207 / 681 | 214 / 669 | 256 / 734 | 200 / 550 |
| 360 to 600: two waves of deaths | 217 / 701 | 230 / 684 | 261 / 787 | 204 / 584 |
| 600 to 780: the third | 259 / 818 | 255 / 764 | 282 / 999 | 220 / 661 |

The changes are [yielding copies](last-copies-yield.md), [fewer sends](fewer-sends.md), [cheaper tables](what-tables-cost.md), [cheaper upkeep](cost-of-upkeep.md), [repair's window](repair-waited-for-calls.md), [near bets](near-bets.md) and [the end of clients' overload](bugs/full-cores-refuse-new-clients.md).
Those entries have what each gained by itself. [where-the-time-goes](where-the-time-goes.md#a-tenth-before-and-after) has the phases.

## What they showed

- **The baseline's p99 was overload, and not repair.** Three machines made all 700 refusals, in the surge and just after it. An earlier run had [blamed repair](hard-tenth.md) for its waits, but it also had a partition.
- **The first changes made waits after the faults worse.** Cores were 11% idle, against 22%. Between the restarts and the first deaths, peers sent two thirds more and repaired no more. Some restarted machines counted 30 to 95 mirrors a peer, against a median of 2.
  Clients also called 16 peers for a trace, against 11. The last build gives way to clients sooner, and has no renewal of a client's table. It had 26% idle and 9.5 peers.
- **A restarted peer grows past 130 MB,** in both hard runs of the changed code. In the last, two peers of one machine grew from the third wave on, and each still had over 100 MB of its own memory five minutes later. No other machine's passed 80 in the traffic. The restarted machine that wrote profiles stayed at 74, so these runs do not show the cause. The release had one of 109.
- **The calm core is no cheaper than the release's.** Five to seven minutes after the load, a peer still copies 12 to 18 items a second, against the release's 6.5.
- **The join costs half, but is not reliably shorter.** Cores are 50 to 63% idle in it. The slowest join, in the last usual tenth, waited for a machine that built until 68 s, and for about 40 s more.
- **A new client's first trace** had a p99 of 4,124 ms in the last hard run, against 2,760 and 2,410. That is the tenth slowest of 950 requests, and was not examined.

## What the comparison cannot say

- Changes after `f8e429c6`, such as the freeing of shards that a planner has forgotten, were in no run.
- The hosts differed. In the hard runs' traffic they took 7%, 11% and 5% of the cores. So part of the second run's loss, and of the third's gain, is the machines'.
- The two runs of each changed build were separate networks on one cluster of 200 machines. The baseline's cluster had 100.
- The traffic began 300 s after the last slice was stored, against 383 s for the release. The hard runs' dead machines had their programs killed, and were not destroyed.
- Three machines of each run wrote profiles, and in the last hard run a fourth after its restart. All wrote a record after the load. All but the last usual run's wrote another just after the traffic.

## On one machine

A tester (a model) read the changes, and ran two records on 18 peers with 4 liars, through kills, pauses, cuts, wipes, rollbacks and damage. They had 19,609 requests and 17,309 right answers, and ended with 11 copies or more on the disks.
Its checker flagged five pages of Otterscan's search that began past the gateway's newest block. They lacked only blocks that were not yet stored, which is meant, so it judged the checker outdated, and left it as it is.
It found two mistakes in the changes, both now fixed: a paused gateway that stayed overloaded, and a proof of copies that could skip a shard's damaged code. It ran no network of over 60 peers.

A model then ran the scripts of earlier bugs in these areas, on busy cores. Over 30 passed. The deaths in a backfill still leave blocks under 8 copies there, as before.
Three gave no verdict, since their set-ups timed out, and none was traced. Two of those do the same on `7ad26e85`, and one of the two waits for blocks to settle after an upgrade from the third release.
The drill of a flood once failed "liars are banned". Its record was lost, and 16 more runs did not repeat it.
