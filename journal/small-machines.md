# A backfill that collapsed on small machines

**Decision.** Every sender of bulk work now watches the queues that it meets: a call's timer, a bridge's
offers, and repair's audits and polls. Repair stands aside for a backfill. Bulk data goes in long trains.

The figures are from 16 virtual machines with one core each, joined by tunnels that run on the same
cores, with an MTU of 1,500. Each had 20 peers and a bridge for 2,000 blocks, and 20% of the peers were
dishonest. Each row is one run of one to four minutes, read on two or three machines.

## The problem

One bridge had stored 1,000 blocks on 100 peers in 22 s, on a large machine. On the small ones, at `d4b8723`,
two minutes after the bridges started, a machine held 126 bundles of the 16,000 that were due, was gaining
under one a second, and no block was stored. Every core was full: 33% user, 46% system, 20% stolen, and 29,000
context switches a second for about 3,000 datagrams sent. So a lone datagram cost a few hundred
microseconds in all, and anything that added datagrams under delay fed on itself:

- **Repeated asks.** The timer was 1.25 round trips + 20 ms, from a round trip measured while idle. An
  answer to a repeated ask gives no sample, so it never learned. Timer expiries were 10% of the peers' CPU,
  while the whole replay of bundles was 8%.
- **Bridges.** Each kept up to 256 offers open, and watched only its own link. That is right for one
  bridge and a hundred peers, and far too much for one bridge to twenty.
- **Repair.** It compared shards that changed all the time, timed out, dropped live peers from its table,
  and walked on to others, whom it then pinged, polled and audited.

The same collapse had shown ten minutes earlier with 12 machines on one overloaded computer, and was put
down to the overload.

## Steps

| change, each on top of the last | bundles a second, a machine | what was left |
| --- | --- | --- |
| none | 2, falling to 0.4 | |
| the timer adds twice the mean lateness of replies; 4 offers open | 4 to 6 | after two minutes pings were 9 times and polls 3 times as many, and tables 10% short |
| trains of 32 datagrams in one system call; 6 offers open | 8 to 10 | cores up to half idle at first, and then the same spiral |
| repair stands aside; offers follow the queue; bursts of 20 ms in place of a fixed train | 22 to 32 | tables stay whole; replay is 43% of the peers' CPU |

The last row changed three things at once, so it does not say what each is worth. The lab's shaper had
hidden the socket from the transport, so no lab run had used trains before.

The bridge measures the time from an offer until the peer asks for the manifest. The time of the whole
offer was considered and not tried: it grows with the batch, and batches grow as offers are held back.

Two more changes came from reading the code, and were not measured alone. Every bridge began its waves of
locators at shard 0, so all would have called on the same peers together; now each begins at a random shard.
And every bridge took a census that audits every peer; now only one that follows the chain does.

## Holes in shards

With that, 19 bridges stored 64,000 blocks on 100 peers in 446 s (`e9aef48`). But repair then ran for 24 minutes, to
the end of the run, and added 40% to the items held. A profile had comparisons of listings as dear as the pulls.

A peer takes 8 batches at a time. A bridge that was told "busy" three times in a second went on to the next nearest
peer, so each of a shard's first dozen or more holders had a different part of it. Now a backfill waits 15 s for a peer
that has not failed before (`b753499`). With 16 bridges, 32 peers and 12,000 small blocks on one busy computer, side by side:

| | backfill | mean honest copies in the end | on disk |
| --- | --- | --- | --- |
| passing a busy peer | 37 s, and then 40 s of repair | 10.5 | 3.7 GB |
| waiting for it | 61 s, and then about 10 s | 8.4 | 3.1 GB |

## A storm of pings

The run with 2,000 blocks a machine (`ab028b3`) never finished its load. Bridges on fast machines were done in ten minutes. Writes
then paused for over 10 s at a time, so repair began, with many holes to fill. It took the cores from the remaining
bridges, and 16 minutes in, pings began to time out. In two minutes tables fell from 313 peers to 142, and later to
under 100. Clients were refused four times in five. Of the asks that three peers sent in 8 s, 224 of 242 were pings.

From the code, the loop was this: a dropped peer that answers again looks like a healed partition, and has 32 more pinged. And each
drop makes repair walk on to more partners, who are all pinged in every round.

A death does not slow the answers of the living, so a member now watches the mean time of its answered pings, and past 500 ms it sends
few and excuses silences (`886f100`). Repair also waits 30 s for a backfill. In a simulation with 40% loss and slow paths, traffic
is 1.4 times that of calm with the change, and 2.5 times without. The same 16 disks were restarted with it. Tables filled again under
full cores, and stayed full for five minutes. That is weak evidence: clients had stopped by then, and a restart alone might have done the same.

## What still goes badly

- **Ranges are fixed, and slow machines' bridges get least.** Of 71 bridges, the median finished in 507 s, and 3 had not after
  17 minutes. Their own machine's queue holds them to 4 offers.
- **Repair fills any core that it is given.** It is thriftier when replies are late, but twenty peers that are each thrifty are not.
  After a partition of 71 machines, clients' p50 went from 0.8 s to 9.5 s.
- **A power loss early in a load** leaves each bridge's 128 MB of bundles half copied. Repair stored about 2 MB/s a machine where
  bridges store 5, and the lab's process got 2 to 4% of the core. After five minutes its bridges were not back, and that run was
  given up. A machine now builds its range before it starts its peers.
- **A power loss of all 16 machines after a load** of 8,000 blocks (`9abd053`) lost nothing. But repair then took a peer from 12,300
  items to 23,700 in six minutes, and 13% of requests were refused meanwhile. Slow first answers probably let further peers take shards
  over; that was not traced. Tables fell to 77% at the restart and came back, with clients running from the fifth minute.

So the test on 1,000 machines was not attempted. [Repair has since been changed](calm-repair.md) for the restart and the partition.

## First packets that take seconds

On large meshes of tunnels, a path that has been idle for half a minute must be set up again. `first_packet_s`
models that. Simulated, with 300 peers, 600 small blocks, `wan`, 20% dishonest, and a fifth of the hosts killed:

| | upkeep, kbit/s a peer | holders failing audits | stored transactions refused | warm p99 |
| --- | --- | --- | --- | --- |
| no delay | 45.7 | 26 | 0 | 0.64 s |
| up to 3 s | 49.4 | 30 | 178 of 1,826 | infinite |
| up to 3 s, after the fix | 52.6 | not counted | 0 | 5.0 s |

There was no storm, but there was a bug. A search's rounds passed by the clock, so after 3 s only distant
peers had answered, all with "not here", and the client said `not_found`. It now searches for at least five times
its slowest answer. These runs came before the changes above.

## The first four runs

These are the runs that the sections above refer to, all with `wan`, 20% liars and 15% churn. None gave a wrong answer.

| run, commit | peers, machines | blocks | faults | warm p50 / p99, ms | upkeep, kbit/s | most MB | backfill, blocks/s | fewest copies |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A, `e9aef48` | 100, 19 of 2 cores | 64,000 | none | 245 / 677 | 2,618 | 99 | 144 | 4 |
| B, `9abd053` | 320, 16 | 8,000 | all lost power | 485 / 13% refused | 793 | 51 | 36 | 6 |
| C, `ab028b3` | 320, 16 | 32,000 | pauses, power, a partition | 79% refused | 320 | 56 | 17, unfinished | not shown for locators |
| D, `b753499` | 1,420, 71 | 64,000 | 7 destroyed, power, pauses, a partition | 476 / 1,330 before the faults; 4.3% refused after | 523 | 73 | 103, unfinished | 3 |

## The same machines, later

After [calm repair](calm-repair.md), the [thin backfill](write-path.md#a-thin-backfill) and [fewer wakings](waking.md), 2,000 blocks a machine were stored in 525 s on
20 machines and 794 s on 100, where run C never finished. The p99 was 746 and 666 ms through a destruction and a partition. [first-release-at-scale.md](first-release-at-scale.md) has the figures.
The three changes were not timed apart, and these runs had no power loss, which is what B and C suffered from most.

Two things remain. At 1.26 GB a peer, repair still added 15% to the items after the load, so upkeep was 2.5 Mbit/s, as in run A. I had put A's figure down to
holes that the bridges left; those are mended, and the figure stayed. Shards within a peer's radius and stand-ins for liars were the next suspects; [upkeep.md](upkeep.md) has the count. And the backfill slows as
the network grows, by half from 400 peers to 2,000.

## Thin trials

A run with every machine at full weight costs about 25 core-minutes a machine, so two larger ones kept the 20 peers a machine and cut the blocks. They show what
follows the number of peers and bridges: joins, thin batches and tails. They cannot show what follows weight.

| run, commit | machines, blocks for each | slowest join | backfill | slowest bridge, over the median | upkeep just before the traffic |
| --- | --- | --- | --- | --- | --- |
| L, `b083fb2` | 270, 540 | 88 s | 381 s | 1.46 | 629 kbit/s |
| M, `41f76eb` | 150, 300 | 60 s | 149 s | 1.11 | 41 kbit/s |

L showed two bottlenecks that no smaller run had. The last 0.7% of its blocks took two fifths of the time, [queued at the slowest hosts](write-path.md#the-slowest-machine-sets-the-time).
And peers went on copying after the load, [liars most of all](upkeep.md). M has both cures, but it is also smaller and its traffic began later, so the rows are no clean pair.

## The attempt on 1,000 machines

The full test was started once, at `530e2b6`: 20,000 peers, 2 million blocks and 2,000 requests a second. **It has no report.** The computer that directed it went down a few
minutes into the traffic, after the faults had been scheduled, and the machines were released with their records. The attempt had used nearly all of the machine time that there was.
What follows is from the progress lines of `lab collect`. No answer was compared with the archive's, and no copy was counted.

| step | seen | expected |
| --- | --- | --- |
| tables full | 130 to 150 s, with about 78 machines short of some tunnels | 80 s in simulation |
| ranges built, and bridges started | from 2 to 9 minutes after the programs | about 2 |
| items stored, on a machine | about 850 a second | about 1,600 in the trials |
| backfill | about 27 minutes from the first bridge. Of 100 machines that were looked at, 99 had then stored their 2,000 blocks, and one 1,983 | 13 to 20 |
| the first 130 s of traffic, on those 100 | about 26,000 requests, and none refused | |

**Building a range starved.** A machine builds its blocks in the lab's process, which competes for the one core with the tunnels and with 20 peers at `nice` 10. While 20,000 peers joined, slow
machines gave it little. Seven minutes in, its priority was raised by hand with `renice`, and the last bridge started two minutes later. The lab does not do that itself: from the start, it
would starve the joins instead, and no smaller run can say which is worse.

**The rate halved, and the cause is not known.** Cores were full, and a quarter of their time was stolen. Two things differ from the trials. Past 256 machines a tunnel
is set up again after half a minute of silence, on the same core, and a bridge calls on each machine about that often. And batches are at their thinnest. `SCHED_BATCH` for the
peers, tried on some machines, gained nothing. No profile was taken.

**The plan was too tight.** It trusted the trials' rate, so the traffic began as the last bridges ended, with no time to spare. And only the machines that were to be
destroyed were collected from early. The 100 records that this saved were lost with the directing computer's disk. Collect from all machines at every step, and keep the records elsewhere.

## The last runs

| run, commit | what | backfill | upkeep, kbit/s | back to 8 copies, median and longest | most MB |
| --- | --- | --- | --- | --- | --- |
| J, `e77c528` | 100 peers of 1.26 GB, 20 machines | 719 s | 2,512 | 141 s, 420 s | 74 |
| N, `41f76eb` | the same seed, 50 machines | 325 s | 1,115 | 95 s, 382 s | 57 |
| O, `96cc2d0` | the same again | 153 s | 625 | 120 s, 316 s | 72 |
| P, `b24bdb2` | a new seed | 262 s | 656 | 76 s, 178 s | 50 |
| K, `e77c528` | 2,000 peers, 100 machines, full weight | 794 s | 748 | 95 s, 365 s | 58 |
| Q, `b24bdb2` | the same on a new seed | 580 s | 477 | 88 s, 285 s | 48 |

From N to O the product changed little but for [the drippers' audits](upkeep.md#drippers-that-passed-on-an-empty-block), and upkeep fell further than the 0.85 Mbit/s that was expected.
O's backfill was twice as quick too, on machines that used half the processor time for the same traffic. So **machines differ more than most changes do**, and no pair of these backfills times a change.
P's peers also used 1.8 times O's processor time, which would explain its slower backfill; the new [bound on pulls](peer-footprint.md#one-peer-in-a-hundred) may have a part in it.

[Smaller pulls](pull-bytes.md) were expected to bring P to 0.54 Mbit/s, and it does not show them. Its traffic began sooner after the load, whose last copies took the first 90 s. And
some copying was still going on when it ended, which O had finished. With three deaths a run, the draw of who dies outweighs 15%.

Q found one fault that no smaller run had. In its partition, 26 requests were refused as `invalid_proof`, which points at the root file: the holders were out of reach, and a junk peer was not.
Since `0109fca` that is `unavailable`. Q also left 21 of 191 watched blocks short of 8 copies, 295 s after the destruction, against K's 4 of 187. Repair on full cores paces itself to four minutes, and the
partition came in between; whether anything else held those back was not traced.
