# Repair that stays calm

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
