# Repair that stays calm

[The planner](repair-planner.md) has since replaced the pacing, the patience and the turns on this page.

**Decision.** Repair waits in proportion to the copies left, stops when its reason ends, and uses idle processor time,
with a floor for machines that have none. [The protocol](../docs/protocol/repair.md) has the rules.

## The problem

On [one-core machines](small-machines.md), a restart or a partition nearly doubled the items held, and clients were refused
for minutes. Small simulations showed the same, so slow machines were not the cause. From the code, there were four:

- One unanswered ping dropped a holder from the table, and the next peer took all its shards at once.
- A peer that had taken a shard went on answering for it until 8 others had passed audits, even if it had none of it yet.
  So copying went on after the partition had healed.
- A restarted peer planned from part of a table. That made the radius far too wide, and the wrong peers nearest.
- Nothing limited repair but the link.

40 simulated peers with shards of 4 MB, in `internal/repair/calm_test.go`. One run each, of the growth in items held:

| | `9f7c46b` | `2197d20` |
| --- | --- | --- |
| 8, 14 or 20 peers cut off for 30 s | 29 to 88% | 4 to 7% |
| their tables, after those 30 s | 73 to 82% full | full |
| all restart, over 20 s | 126% | 0 |

With patience and a wait for the table to settle, a restart still added 15%. What ended it was to copy no shard for 45 s after one.

## On real processes

No small machines were to be had, so six `lab machine`s of 20 peers shared three cores of a large one. They had 3,000 blocks, `wan`, 20% liars and
12 requests a second. A tenth of the hosts died, and later 40% were cut off for 35 s. Both ran at once, on one seed. The old build is the same
tree with the changes to repair and routing undone.

| | old | `4c41fc0` |
| --- | --- | --- |
| growth in bundles from the partition | 29% | 11% |
| copying after it healed | 45 s | 10 s |
| warm p50 / p99, whole run | 232 / 899 ms | 223 / 636 ms |
| upkeep, kbit/s a peer | 872 | 452 |
| honest copies at the end, mean | 10.7 | 8.9 |
| from a death to 8 copies, median and longest | **16 s, 73 s** | 39 s, 140 s |

Each refused 4 requests of 3,649, in the partition. These cores are several times as fast as the small machines' and have no tunnels,
so **calm on those is not shown**. A settled peer used 0.5 to 0.8% of a core in both builds, with clients and the lab's own probes. Pings were not cut.

## Yielding

A timer's lateness was rejected unmeasured, since schedulers favour a process that wakes. A peer reads its processors' idle time instead.
That covers a backfill, clients and other programs alike, but not a container's quota, and it works only on Linux.

The floor took three tries. At first a shard with 7 copies got a MB in 30 s on a busy machine: 21 of 129 watched blocks were still short
after five minutes, and one item had 4 copies. A deadline, at first of six minutes and now of about four, fixed large backlogs. But the outside check, on two full cores, then took 296 s
to see 8 copies, where it had taken 43; it dated copies late, so its figures are upper bounds. Hence a MB in 10 s, and more for a backlog's end. Two other mistakes may have had a part: a holder
with a hole counted itself as a copy, and the scrub slowed down after 16 MB, where it now does after 128. With all of that it took 129 s (`7e4668d`, another seed).

The floor is also the limit of the design. Twenty peers that all have a backlog take 2 MB/s of a busy machine.

## At 1 GB a peer

36 real peers on six cores, with 19,000 blocks, `wan`, 20% liars and 10 requests a second. Two hosts died and two joined in 12.5 minutes, which is 27% an hour.
One run, at `369742b`:

| | measured | target |
| --- | --- | --- |
| held by a peer | 976 MB | |
| upkeep | 1.03 Mbit/s, which is 0.58 in proportion at 15% | 1; aim 0.6 |
| from a death to 8 copies | median 169 s, longest 282 s | 10 min; aim 3 |
| warm p50 / p99 | 190 / 590 ms, none refused | 500 / 1,250 |
| peak memory | 54 MB | 60 |
| honest copies, mean | 8.0 | 8 |

The disks held 35.1 GB, or 1.6 times 8 copies of the witnesses. One copy is 1.3, and the lab's liars store their share too.
A simulation of 64 peers with 110 MB each at 150% churn, which is as much traffic, sent 0.43 Mbit/s (just after `a3fee18`).

That run's log showed pulls of 512 KB taking over 3 s. A transfer asked its least busy source, so its six slots all came to rest on the slowest links.
Now it asks those that have been quickest (`c2dfde7`). In `experiments/repairtime`, a death at 600 MB went from 251 s to 86 s. At 1 GB it takes 96 and 76 s on
two seeds, of which 45 are patience. The real run was not repeated.

After `ead0002` that experiment printed 234 s for seed 1, where it had printed 94. It timed the last copy of any shard, and stopped after 90 quiet seconds.
A little over 3 minutes after the death, the estimate of the peers falls from 40 to 39, and the radius widens. A trace showed twelve light shards copied for that, each of which had 8 to 11 copies already.
The quicker run had stopped just before then. The experiment now prints both times:

| seed | every item has 8 copies | the last copy |
| --- | --- | --- |
| 1 | 108 s | 235 s |
| 2 | 80 s | 80 s; it stops before the radius widens |

## Tight disks

Peers pulled, checked and threw away batches for which they had no room, every 5 s, because they counted as free the surplus that they could not drop yet.
Without that, 100 simulated peers of about 19 MB sent 770 kbit/s in place of 961. By estimate, most of the rest is proofs: dropping a shard of 0.4 MB costs eight audits.

## Four honest copies

One simulation of 2,000 peers had ended with an item on 4 honest hosts. That run was not kept, but in a new one the only items under 6 had
5 honest holders and 3 misrouters. Those serve what they hold, so audits rightly count them, and the sweep does not. By chance, about one shard in 7,000 has four.

## A last copy that waited

A last copy of 8 MB had no second after 45 s in 4 of 9 simulations. The guess was that new holders were waiting their turn.
The rescue test had failed too, and was loosened from 3 copies in 45 s to 2 (`901b3a4`, `451dc3e`), which was the wrong answer.
A trace of each peer's plans for the shard showed four causes:

- **A transfer kept its dead sources.** It hung on their pulls for up to 20 s after they had fallen silent. Now it begins again.
- **Peers not yet heard counted as copies,** even if they were dead or empty, so a last copy was paced as one of 7.
  Now they count only until the walk meets a silent holder, or a poll fails.
- **Two copies were paced,** at a MB in 5 s on a busy machine. Now they are not.
- **The survivor took the deaths for a partition,** and nudged one peer. The third holder was told only by the second, and then needed 10 s
  to find the dead for itself. Now the survivor nudges three.

40 simulated peers with no idle time and shards of 8 MB. One holder is killed, and 75 s later all others but one, whose line has 10 to 100 Mbit/s.
Seeds 62 to 69, one run each, in steps of 3 s; the tracing was done on other seeds:

| seconds until every item had | before | `a17984a` |
| --- | --- | --- |
| 2 copies | 12, 15, 57, 15, 18, 24, 24, 54 | 12, 21, 18, 15, 15, 21, 24, 15 |
| 3 copies | 48, 69, 81, 57, 78, 57, 81, 54 | 18, 30, 30, 27, 39, 30, 39, 24 |

The test asks for 3 copies in 45 s again, and took 31 to 41 s in 12 runs. That is not the line's speed. In the traces, the survivor took up to 12 s to notice
the deaths, and each new holder about as long again. A partition of 30 s added 4 to 11% to the items held, and 3 to 11% before, in nine runs each.

Two more changes were in `9834979`, and were taken out. They helped here, but hurt a slow survivor in `experiments/repairtime` (one to three runs each):

| | with it | without |
| --- | --- | --- |
| a turn ends unless that same shard grows: 5 copies on seed 2 | 224 s | 146 to 171 s |
| no patience with 2 copies left: a second copy on seed 1 | 46 to 60 s | 24 s |

The first probably made several peers pull one shard over the same line. Why the second hurt was not traced; holding the third copy back until the second was whole did not cure it.

## The deadline

Past its deadline a backlog shrank by a thirtieth each second, and a look allowed 4 MB at most, so large backlogs ran late. It is now a tenth, and the allowance follows the deadline.
A transfer that broke off after some progress also began its deadline anew, and no longer does. With no idle time, the pace alone clears 25 MB in 165 s,
300 MB in 195 s, 1 GB in 204 s and 4 GB in 218 s. Noticing a death and the patience come first, and add about a minute.

## Still slow

A survivor at 10 Mbit/s that is the last holder of 130 MB has 5 copies of all after 166 s, where it took 159 just before; its line needs 104 s to send each byte once.
Beyond three copies a busy machine is paced, so 5 copies of 8 MB took 72 to 126 s at an earlier step of this work. `long/kill-holders` was not run again.

## Two tests that are looser than they first were

A reader who had not changed them compared these tests with their earliest forms. Both earlier forms were then run at `e452eb3`, and the product fails them.

| test | earliest form | now | the earliest form today |
| --- | --- | --- | --- |
| `TestALastCopyDoesNotYield` | a second copy within 30 s (`901b3a4`) | a third within 45 s | fails 6 of 12; the others take 27 to 30 s |
| `TestRepairYieldsToABusyMachine` | with shards of 4 MB, no eighth copy in 90 s | with shards of 8 MB | fails 4 of 4 |

The first is an open fault: the rescue of a last copy starts too late. The second follows from the floor that was raised for small backlogs, which the outside check
required. So did the lower limits of two pace cases, from 5 and 3 minutes to 3 and 1. Their upper limits were tightened.

Both tests have their earliest forms again, beside the later ones, and the product passes. The rest of this page says how.

## Why a rescue started late

A trace of each peer's walk showed that most of the wait was not patience:

| cause | cost | now |
| --- | --- | --- |
| All neighbours were pinged at one instant in 10 s | up to 14.5 s to notice | a quarter every 2.5 s, and an overdue answer has all pinged: about 9 s |
| Nothing woke the survivor when a peer that it began to watch was already known to live | 5 s | it is woken |
| A new holder believed answers minutes old from the dead, until its next round | up to 14.5 s | it pings them at once: 4.5 s |
| On a busy machine, polls of the dead took all four slots | 10 s for each four | a poll ends when its peer falls silent |
| A walk met the dead in waves | 4.5 s each | it pings 8 peers ahead |
| Those who waited their turn learned of a new source by ping | up to 10 s | the source nudges them |

A nudge that names the dead was not built. Its receiver must still wait 4.5 s for its own pings, which it now sends on the nudge anyway.

`TestALastCopyDoesNotYield` then passed 24 runs of 24, twice: 2 copies after 15 to 21 s, and 3 after 18 to 28 s.

### What that did to partitions

Quicker notice made a partition look longer. The table has the growth in items held after one of 30 s, over the three sides of the test, whose limit is 12.5%.

| | runs | growth |
| --- | --- | --- |
| before | 18 | 4 to 11% |
| quicker notice | 18 | 3 to 18% |
| and a new holder recruits nobody on its quartered patience | 18 | 5 to 18% |
| and 8 s more patience from 3 copies up | 36 | 1 to 15% |
| **and a new holder counts as lost the peers that only its table had heard** | 36 | **1 to 5%** |

The guess that recruiting was the cause was wrong, or not enough; that rule was not tried alone again. The last row mended a fault of the first step:
a nudged peer on the small side no longer saw that it was cut off.

120 simulated peers with shards of 100 KB and no idle time lost a tenth of their hosts, and then 30% were cut off for 30 s. Three seeds, for each peer:

| | before | after |
| --- | --- | --- |
| pings in 3 idle minutes | 301 to 344 | 301 to 343 |
| pings in the 2 minutes after the deaths | 195 to 225 | 205 to 239 |
| KB sent in the 2 minutes from the partition | 912 to 1,122 | 746 to 928 |
| growth from it | 20 to 26% | 15 to 17% |

An idle peer wakes three more times in 10 s. Its CPU was not measured again.

### A steeper floor

The floor was a MB in 10 s from 3 copies to 7. It is now 1 s at 3, 2 s at 4, and 11 s at 7, and under 5 copies the deadline is 20 s.
The rule for small backlogs had also hurried the last 3 MB of any large one, which is why a shard of 4 MB did not yield. It now goes by what was lacking at first.
An eighth copy of 4 MB takes a busy machine 100 to 110 s. The outside check's short mode, on two cores, showed 8 copies after 115, 94 and 69 s, of 300 allowed.
The third run failed another promise, for lack of a case: its one junk peer had been replaced 12 s before the blackout, and no client tried it.

Two pace cases stay under their earliest lower limits, which cannot hold together with the later upper ones:

| 7 copies, busy | earliest | now | why |
| --- | --- | --- | --- |
| 300 MB | 5 to 9 minutes | 3 to 4 | the aim is 3 minutes at 1 GB, and the earliest pace left blocks short after five |
| 10 MB | 3 to 7 minutes | 90 s to 2 minutes; the lower limit had fallen to one | at the earliest pace the outside check took 296 s of its 300 |

### `long/kill-holders`

Real processes on four to six cores, which other work kept busy. Seconds to 5 copies, one run each:

| seed | 101 | 102 | 103 | 104 | 105 | 106 | 107 | 108 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 65 | | | | | | | |
| quicker notice and the floor | 33 | about 190 | | | | | | |
| and scarce transfers counted apart | | **72** | 36 | 46 | 31 | | | |
| and the deadline of 20 s (`9c5abba`) | | | | | | 48 | 50 | 35 |

Seed 101 ran before the patience grew by 8 s. From seed 103 on, the settle was cut to 60 s.

**Seed 102 misses the minute.** Its survivor is the last holder of dozens of shards, on a slow line. Transfers that waited on that line filled each new holder's slots,
so shards with a second, idle source were not passed on. In `experiments/repairtime`, with 130 MB at 10 Mbit/s, one run each:

| seconds to 5 copies | median shard | last shard |
| --- | --- | --- |
| before | 120 | 175 |
| scarce transfers counted apart | 96 | 173 |
| **and whoever has begun a shard goes first** | **93** | **167** |
| and one large transfer at a time from a last holder; not kept | 83 | 179 |

The line needs 104 s to send each byte once. The other 50 were [traced later](slow-holders.md#a-survivor-at-10-mbits).
