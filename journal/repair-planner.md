# Repair round a pure planner

**Decision.** One package decides, with no goroutine, clock, disk or map order, and a driver does the I/O. Holders do all the waiting, and a
nudged peer does none. One ranking by copies replaces the backfill put-off and the pacing by idle time. The holder's line, and not the pullers, says who is served.
[The protocol](../docs/protocol/repair.md) has the rules. They replace those of [repair](repair.md), [calm repair](calm-repair.md) and [slow holders](slow-holders.md).

## The problem

At `b6ef0fa`, decisions, 54 named durations and I/O were mixed, and a failing seed could not be run again. Each symptom had had its own cure, and the cures made faults:

| fault | the cure behind it | now |
| --- | --- | --- |
| A last copy waited 30 minutes during a backfill | all repair stood aside for bridges | only differences that a bridge may be delivering wait, and not if a holder of a scarce shard is lost |
| Items were on 2 hosts after 85 s under load | repair waited for idle processors | rank alone |
| Tricklers held rescue slots for two hours | salvage had its own slots, turns and deadline | a sync that falls behind leaves the budget, and the slowest gives way |
| 20 ground identities held all 8 places | the radius only added holders | a crowd gets no place |
| A rebuild took errors for success | | a record of unread blocks, on disk |

## What it gains

Real peers on the simulated clock and `wan`, one run each unless two are given. The release's times for the lone survivor are from [its journal](repair.md#the-last-holder).

| | `b6ef0fa` | now |
| --- | --- | --- |
| last copy to 5, in a backfill | 30 min to a second copy | 12 and 15 s |
| `aimed/last-copy-among-misroute` | one honest copy after 2 min | 5 after 9 s, 8 after 53 s |
| survivor at 10 Mbit/s with 8 MB of last copies (its line needs 6 s): all at 5 | 52 s | 29 s |
| with 32 MB (26 s) | 64 s | 44 and 46 s |
| growth from a partition of 30 s, three sides | 1 to 5% | 1 to 4% |
| shares pulled for 8 deaths and joins, seeds 2 to 4 | 16.2, 12.9, 12.7 | 16.2, 13.6, 13.1 |
| of those, by honest peers | 14.8, 11.2, 11.0 | 14.9, 11.1, 11.0 |
| other traffic then, kbit/s | 10, 9, 9 | 11, 10, 10 |
| named durations in repair | 54 | 22, of which the planner has 8 |
| lines, without tests | 3,640 | 3,561 at `7307a34`: 2,300 that decide, and the driver |

    cd experiments && go run ./repairtime -lone -seed 3
    go run ./upkeep -seed 2 -blocks 1024 -bundle 40000 -deaths 8 -gap 3m

Upkeep is 0 to 6% higher, and nearly all of that is stallers and drippers, which copy until a first audit has timed out. On seed 1, with three deaths, it was 8% higher, with 9.4 copies against 9.1.
**The code is not much shorter.** Pacing, turns and salvage went, and crowds, the sample, peers behind routers and the rebuild's record came.

## Choices

**Who waits.** Before, a nudged peer repeated the holder's whole walk, with a quartered patience, and a rule against recruiting too early. Now it counts only nearer peers that
hold the shard and pass audits. A false nudge can make it start a pull that it stops within seconds. With 3 s for that, peers whose first packets were slow took shards wrongly (1,637 items copied for a
share of 614). The cause was not the 3 s, as first guessed, but newcomers that nudged from a table of five. So a peer only answers nudges until its table is steady.
Holding every new peer for 45 s also cured that, but left `small/junk` at 4 copies.

**Deaths or a partition.** Waiting by the copies left cannot meet both 45 s for five copies and a calm partition of 30 s. The silent share of a peer's partners does not tell them apart either, since holders that die together
are most of them. A sample of strangers does, in one round trip. With 16 peers and a fallback of 25 s, a side of 14 in 40 grew by 18%; with 24 and 30 s, and the dead that a recruit meets counted as awaited, 4% at most.
Those three were changed together.

**Crowds.** Routing's test passes 27 in the radius, and the attack needs 20, so repair has a lower bar: a false alarm here costs only copies. Giving a crowd two places was rejected on paper, since finding two sound ones among 300 takes 300 audits.

| test | false alarms, 48 and 200 peers | 20 spread among 56, real peers |
| --- | --- | --- |
| by shells | 0.1%, 0.26% | missed: the crowd swelled the size to 76, and 6 of it lay past the radius and filled five places |
| and held against the rest of the network | 1.8%, 0.38% | missed, the same way |
| **by shells, and half a shell more** | 0.1%, 0.26% | 5 honest copies in 15 s |

Among 48 peers a spread crowd of 20 still hides one time in 20, and among 160 in none of 2,000.

**The last holder's line.** Pullers used to take turns by guessing at each other's progress. Now the holder refuses all but the best rank. For the survivor with 32 MB, seconds until all had 5 copies:

| | |
| --- | --- |
| rank by copies and other pullers | 67, 61 |
| and begun shards first | 75, 64 |
| and the transport's real queue in place of a model | 67, 66, 71 |
| **and the line's speed believed only up to 2 MB/s** | **46, 44** |

The guess had been that too many shards were begun at once. A log of each booking showed that the estimate of the line was still the load's 170 MB/s, so 13 MB were taken on in four seconds, and the transport
then crawled for half a minute. The middle two rows gain nothing by themselves here, and were not taken out again to see what they add to the last.

An earlier rank counted all bytes sent of a shard, whoever had them. One peer that pulled without end then made a last copy rank as any other.

**Slow lines.** The first planner blamed others for its own line: at 100 KB/s it ran 8 audits and 3 syncs, failed every holder, and stopped each sync before an item had come.
It now runs one of each for 64 KB/s that it has seen.

**Audits.** Time is earned only by bytes that have passed their checks, unless the auditor has the item. So an honest peer gets a strike if one part of a bundle that the auditor lacks takes it over 13 s.
A size is judged by what came, so a dripper gains nothing by understating its claim.

## What the simulation found

| run | cause |
| --- | --- |
| a slow last holder among seven tricklers had one copy after 12 minutes, in 3 seeds of 12 | a salvage ended its turn after each batch, and tried the tricklers again; it now has no turns. An honest source that found the slots full was also stopped, and now evicts one that is half as fast. 12 seeds then took 2 to 6 minutes |
| 7 copies for good, in a network of 24 beside a crowd | too few hosts lay outside it; peers in it are now asked as well |
| a peer that claimed one item too many was audited after every failed sync | only the first failure is a reason now |

Two planted faults at first went unnoticed. The checker had counted the disks of peers that died before a proof, and a shard with no copy in reach as whole. Both checks were tightened.

A plan takes about 28 µs in the simulation on a busy machine, after `time.Time` gave way to an integer. The profile is flat, so a day's cost is its 200,000 plans. Liars cause most of those.

### The long runs

A day takes about 7 s of a core.

| days | code | outcome |
| --- | --- | --- |
| about 290, from seed 1 | `9adcf8f` | 4 failed. Each had a survivor whose line an earlier fault had left at 100 kbit/s, for which the checker allowed no time. Three were run again with that allowance, and the fourth in the next row; all passed |
| 80, from 281 | the same | seed 312 stayed at 5 copies. Most holders had room for only a part, that passed for whole by the median, and peers with room took themselves for displaced. A part now displaces nobody who lacks the rest |
| 210, from 401 | `f7b7b67` | none failed. In each batch the median time to 5 copies was under 10 s, and to 8 from 19 to 47 s; the longest were under a minute, and about 3 minutes |
| 1,000, from 1001 | `8878de1` | **two failed,** and both are mended below. In seed 1851 a crowd of 25 among 24 others was not seen as one, and the shard stayed at two copies outside it. In seed 1646 a shard stayed at 7. No copy was dropped without proof. Five copies took 7 s in the median and 58 s at most, and 8 took 19 s and under 4 minutes. Faults took the last copy of 202 items before repair was due |

With mirrors, `long/twelve-hours` passed on code near `8878de1`: none of 2,000 blocks lost, 8 copies or more, and none of 473 answers wrong.
2,000 planners that lost a fifth of their number had 5 copies of everything in 37 s and 8 in under 4 minutes, at `7307a34`. `long/twelve-hours` passed there too, with 8 copies or more at the sweep, in 138 minutes of CPU.

### What the 1,000 days left

**Seed 1851: a crowd hid behind an old size.** The first guess was that the crowd had swelled the estimate, but the simulation gives the size without it. The crowd had 25 among 24 others; the report lists only the nearest 40.
Then 16 peers were replaced at once. The dead stay in the table for 90 s, so the size touched 39, and that is remembered for hours. Against 39, the 27 peers in a third of the space were just short of a crowd.
Crowds are now judged by the present size, as the census does. `TestASybilClusterDoesNotHideBehindAnOldSize` failed on 8 seeds of 12 before, and on none after.

**Seed 1646: only liars were asked.** A crowd of 24 that served nothing lay at the far end from shard 2. Among 24 peers there are three shells, so it made two of them crowded, and left 6 candidates.
The fallback asked the 24 farthest in crowds, which were nearly all that crowd. It now goes past those that fail. `TestAFarSybilClusterThatServesNothingKeepsNobodyFromBeingAsked` failed on 11 seeds of 12 before, and on none after.
Any change alters the rest of a day, so those two tests show more than the seeds do.

**Lost items.** All 77 of seeds 1781 to 2000 were traced, at `852d6f0`. Each time a fault had left one holder on a line of 100 kbit/s, which needs 109 s or more for a shard, and churn then killed it.
Where a liar still had the items, the checker counted the loss only when that died too, hours later. The other 125, and the 171 of the row before, were not traced.

| seed | items | the last holder lived | its line | could repair have met it? |
| --- | --- | --- | --- | --- |
| 1984 | 16 | 19 s | a batch of another shard, taken on before the deaths showed | no |
| 1948 | 15 | 48 s | this shard, from the fourth second | no |
| 1941 | 16 | 69 s | 41 s for another shard, and then this one | no |
| 1791 | 13 | 148 s | 41 s for another shard, and 54 s lost to a puller that gave up | only with neither delay |
| 1905 | 17 | 207 s | three batches of four went to pullers that gave up | **yes** |

Giving up was the planner's fault. So slow a holder fails audits, and its claim then sets no measure of a whole copy. The recruits that waited for it seemed whole with nothing, and displaced the one peer that was being served.
A first cure, in the rule for partial copies, therefore gained nothing. Now a peer to which a last copy is coming gives way to nobody who has less than the source. For 60 such survivors, a fifth of the peers lying:

| | pulls given up | a second copy, beyond the line's own time: median | second longest | longest |
| --- | --- | --- | --- | --- |
| before | 33 | 45 s | 192 s | 198 s |
| after | 0 | 45 s | 119 s | 192 s |

With all three changes, seeds 1781 to 2000 passed. Five copies took 7 s in the median and 49 s at most, and 8 took 19 s and under 4 minutes, as before. They pulled 246 GB, against 239.
**They lost no fewer items: 85, against 77.** The days differ once a decision does, and a handful of deaths makes the whole count. Those 85 were not traced.
On real peers, `TestAShortPartitionCopiesLittleAndLeavesTablesWhole/20` then failed once, with growth of 12.9% against a limit of 12.5%. Its runs vary: in 14 more it grew by 5.6% at most, and in 15 without these changes by 8.6%.
So the changes are not shown to be the cause, nor cleared.

The same test then failed in CI, with 14 of 40 peers cut off, and in 5 of 24 runs after it: 1,360 copies became 1,396 to 1,621, against a limit of 1,530.
The sample that tells a partition from deaths left out every peer already known to be silent. In a small network those are most of the far side, so nearly all of the sample answered and eight copies were made at once.
It now leaves out only the shard's own holders, and takes 32 peers for 24. The test is unchanged, and about 80 runs of its cases passed: 1,380 to 1,461 copies with 14 cut off, and 1,414 at most with 20.
With 8 cut off it reached 1,518 once, which leaves little slack: a fifth cut off looks like a fifth dead. Seeds 3001 to 3056 passed. The 1,000 days were not run again.

### On real processes

48 peers on `wan` with 400 blocks and 20 requests a second. A fifth lied, three of them by pulling without end. All honest holders of a block but one were killed.

| | 5 honest copies, real | simulated |
| --- | --- | --- |
| five places at once, and the rest after 45 s | 97 s | 97 s |
| eight at once if three quarters of the sample answer; a short partition then grew by 27%, and failed its test | | 8 s |
| **eight at once if nine tenths answer** | **17 s** | 10 s |

The machine's load was the first guess, until the simulation gave the same figure. Some of the five places had gone to liars. The block never had 8 honest copies, probably because the pullers serve what they hold and so count.

## Left open

[Later work](rescue-in-a-backfill.md) took up the backfill, idle recruits, the rebuild, the slow line and seed 2045.

- In a backfill, old items that most owners lack [wait for the bridge](outside-check.md#a-rescue-that-failed).
- A peer that holds other shards soundly, claims a scarce one and copies none of it keeps its place for 200 s while its other holdings grow. Four of those among seven recruits would pass the 45 s.
- Where over a quarter of the network dies at once, or a small network's sample is unlucky, a third to fifth copy waits 30 s more.
- If a rebuilding peer dies for good when the shard is no longer thin, the rest of its locators are not rebuilt.
- The tests on real peers are no quicker. Their time goes to the transport and to loading, and they were kept as they were.
- A holder at 100 kbit/s still wastes its line. A batch takes 41 s, and one that was taken on before the deaths showed is not cut short. The same batch may go to two pullers, one after the other, and whole shards to liars.
- Seed 2045 fails, at `852d6f0` too: a shard stays at 7 copies. Eight stale surplus copies pull the median down, so a holder that lacks the newest block passes for whole with the peers that are nudged, and they stay out.
  Leaving surplus out of the median mended that seed. It was not kept, since a shard that is held only as surplus would then have no measure, and it was tried on no other seed.
- On real peers a loose crowd also swells the present size of a small network. The simulation does not model that.

## Timers out of conditions

About 60 conditions asked for a plan as a side effect of asking the time, so their order decided when the planner ran. Conditions now only ask. A step that waits says so in a statement, and `wake.go` lists every other deadline.

| option | why not |
| --- | --- |
| a fixed tick, as in raft | a rescue needs quarter seconds, and a peer at rest plans every 90 s |
| a heap of timers, booked when a time is set | some times are set in every plan, and each timer would then book the next |

A list can miss a deadline, which only shows as a late repair. So for one run of the whole simulation, every question about a future time was recorded and compared with the plan's wake.
Five places asked about a sooner time. By reading, each was about a shard or a round of pings whose state the same plan then changed. The list is less choosy than the conditions were: 24 days made 8% more plans.

Any such change sends each seed down another path. Over 24 days, one left a shard short for too long before it, and two after. In the one that was traced, seed 2, no legal move gave an eighth copy
to the small side of a partition: the checker had taken a squatter for a host with room, and forgotten the 6% that a peer keeps free. It now allows for both. [Seed 22 had the same cause](review-of-shuffle-and-certificates.md#changed-tests).
