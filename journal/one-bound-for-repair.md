# One bound for all of repair

**Problem.** [The collapse](the-collapse.md) began with repair. A tenth with counters showed how, for one machine of 20 peers:

| | before any fault | after a tenth had died | after the partition |
| --- | --- | --- | --- |
| shards at risk on a peer, of 60 to 80 | 5 | 23 | 67 |
| polls; nudges, a second | 74; 30 | 66; 57 | 66; 91 |
| audits that ended in time, a second | 0.9 | 0.9 | 0.05, and 9 that timed out |

The share was at its least throughout, and covered almost none of this. With no loss at all, syncs "for a loss" pulled 1 MB/s, three times the share.
Urgency was an exemption, and every failure of a call made more shards urgent.

## The rule

Urgency is now an order within the share. Only a shard with one or two copies passes it.

| work | before | now |
| --- | --- | --- |
| polls and nudges | unbounded | 16 KiB of the share each, so one a second at its least. The one that has waited longest goes first, and a loss's count a minute more |
| polls about a partner's growth | each second, but in a backfill | once a minute at the least share |
| syncs after a loss that still shows five copies | unbounded, but for an overdraft in a backfill | spare-time work, first in its order |
| syncs and audits for a shard under five | the same | four times the share, and they wait for no other work's debt |
| audits that are repeated after a timeout | unbounded | charged |
| last copies | unbounded | unbounded, but on full cores only 4 syncs, 4 audits and 8 calls at once |
| while a partition is suspected | all of the above | only last copies, and the polls that could show a loss |
| a silence that ends within 45 s | a loss, for five minutes | forgotten |

The overdraft and its losses that were put off are gone. So is the bug that one dead signer could wait five minutes in a load.

Calls have an account of their own, and so have the copies for a loss. With one account, a pull of 512 KiB would stop every poll for 32 s.
Priorities by depth of overdraft were not built: every peer would spend that depth in the second after a fault.

## What each step gained

The rig is [`experiments/scale/collapse`](../experiments/scale/collapse) at 200 µs a packet, with the deaths at 50 s and the partition from 70 to 100 s. Clients and pings were unchanged, but for a smaller first search in the last row.
Each row is one run, beside much other work, and has the changes of those above it. The rig's peers still count as filling, which is the harder case.

| change | syncs past the share, a second a machine, 20 s after the heal | at their deadline then | p50 then |
| --- | --- | --- | --- |
| nothing | 6.8 | 81% | 10 s |
| the bound | 5.8 | 69% | 10 s |
| the wait for a partition runs from the silence that made a shard scarce. Its sample is pinged twice, not every 10 s | 5.5; 5.4 | 0%; 29% | 215 ms; 7 s |
| a loss that shows five copies is spare-time work. Signers are counted only in a backfill | 1.9 | 0% | 212 ms |
| a window for last copies. Haste ends with its cause. The second sample pings only those that missed | 1.3 | 0% | 196 ms |
| only a holder calls a loss grave, and a recruit's haste ends once five have the shard | 0.0 | 0% | 182 ms |

In the first 10 s after the heal, the p50 was still 244 and 399 ms in two runs. In the simulation, with every core full, a peer made 100 to 178 calls in each 20 s after a fault, and now makes 17 to 19.

**The bound alone did not cure it.** The exemption for last copies was as wide as the old one, for five reasons that a log of every such shard showed.

- The wait for a partition's end ran from a shard's *first* silent holder. One that had died 20 s earlier left 7 s of it.
- The sample of 32 pings, every 10 s and each repeated five times, was a third of all packets.
- A claim with no bundles has no positions, and that was taken for a backfill. Peers that had never held the shard were counted as lost signers.
- A holder that was only late did not count, so an overload made its own last copies.
- A recruit that had yet to meet the other holders saw none, and hurried for a minute.

**A wrong guess.** That losses should all get four times the share. The tenth's counters came in time: after a load most holders differ, so any loss owes a sync with each, and that would have been more than before.

## What the first version broke

| fault | found by | fix |
| --- | --- | --- |
| repair copied 400 kB/s a machine in a load, against 70. The overdraft's debt had held all other work back, by accident | a tenth | in a load, such syncs cost four times as much unless the peer misses a holder itself. Leaving them to the bridge for 7 minutes was tried first: every death that a peer had not seen then stranded a last copy |
| last copies waited minutes after full disks had room again. The dead had left the table, and with them the shard's urgency | `rescue_outlasts_full_disks.py` | the dead are counted for as long as the shard is at risk |
| so did those of a holder that came back after the others had died | `returning_in_backfill.py` | in a backfill, a peer that has been away takes its copies for the last |
| holders that stall audits passed for late, and hid a last copy | 2 of 40 seeds | only one that has passed an audit is merely late |
| a second holder's alarm replaced that of the one with the last copy | 2 of 16 seeds | each holder's is kept, until this peer has its items |
| a retirement among constant faults took over 5 minutes | the simulation | a retiring peer's own calls pass the share |
| timing a partition from the median silence made rescues late | the simulation | it runs from the first silence of a peer that was seen to go |

## What it costs

On full cores a shard with three or four copies gets 64 KiB/s from each recruit, and the sixth to eighth copies less. Machines with time to spare keep every deadline.
While a partition is waited out, which is 27 s after a mass death too, gaps are not filled.

**A race that the new order of calls uncovered.** A slow last holder took a pull of a shard with four copies, 0.1 s before the first pull of its last copy, and lost 19 s.
A last copy now displaces such a pull. Of 102 seeds of the two tests of slow holders, 2 failed before that, and 1 after. Displacing from three copies failed another: the count was still falling.
