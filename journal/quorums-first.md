# Every quorum before the last copies

**Decision.** A peer is first offered the lots that lack five receipts or open offers. Last copies give way while blocks are unstored.
[writing.md](../docs/protocol/writing.md#what-a-bridge-does) has the rules.

With [repair kept out of the load](../docs/protocol/repair.md#while-bridges-write) too, a tenth of the full test stored its last block after **372 s, where it had taken 988**, and the third release 689.
That run, of `df4c2f09`, cannot tell the two changes apart. Its bridges ended after about 800 s, when the slowest machine had its copies.

## The roofline

A machine's 2,000 blocks are 300 MB of bundles and 66 MB of locators. So locators are 98% of the items, and only 18% of the bytes.

| for one machine | 5 copies | 9.3 copies |
| --- | --- | --- |
| bytes in, and as many out, with the shuffle | 2.2 GB | 3.8 GB |
| packets each way | 1.8 million | 3.1 million |
| replays, at 3 ms on a usual machine | 30 s | 56 s |
| all of its work, at the 10 MB/s that a usual machine takes in | 220 s | 380 s |

In the profile of the run of 988 s, the peers used 500 s, of which about 200 were the load's. No part of ours but the replay had a tenth of that. The rest of the core goes to the kernel and the tunnels, by the packet.
My first plan was to shrink locators on the wire, which could have saved a twentieth. The large levers were to make fewer copies before a block counts, and to have the fast machines make them.
The slowest machine takes in 4 MB/s.

## Why slow machines were waited for

A queue was ordered by receipts alone. So all nine peers of a shard took the same lots at the same time, and the fifth receipt came when the fifth fastest had done its whole share.
A builder then waited for any peer in the core that the owner took for slow and the deputy did not.

## The rig

    experiments/scale/uneven 210 DIR    # since replaced by strained

On ten cores that is 24 machines of real processes, of which 8 are half as fast. Other work shared the processor, and each row ran once, so rows differ by 20 s for no reason.

| build | stored, s | bridges ended, s |
| --- | --- | --- |
| *400 blocks each, on a disk, with the earlier repair* | | |
| `99f3156b` | 217 | 267 |
| open offers count towards a quorum | 202; but most owners were done at 125 | 270 |
| *210 blocks each, in memory, with repair kept out* | | |
| owners ask their deputies whom to leave out; last copies yield more | 74 | 159 |
| an owner waits out one failed check; waves double | 52 | 76 |
| locators first, with a report of their own | 71 | 135 |
| *the same on four cores, which are 10 machines* | | |
| builders name the lots that do not count | 64 | 81 |

In the second run on a disk, most cores waited for fsyncs over half of the time. I had not looked in the first.

## What each change gains by itself

| change | measured |
| --- | --- |
| open offers count towards a quorum | in the planner alone, under 5.25 copies when the last lot is stored, against 8. With yielding, the model of 100 machines stores by 366 to 400 s on three seeds, against 419 to 469 |
| the same, if deputies excuse only the slowest tenth of hosts | 462 and 497 s, so no gain. The model's deputies now excuse any peer after 2 minutes; on the rig, up to 39 of an owner's 45 peers were behind at once |
| an owner leaves out only peers that its deputy excuses | before it, builders waited 77 s longer than their owners, nearly all for such peers |
| an owner settles nothing without a peer that is due a trial; referees for peers that the deputy does not know | 13% of two builders' items went back to a deputy, and then none. In the next run a few did again |
| locators first | on the rig, no gain beyond the noise. It is meant to let blocks complete through the load, and a load of a minute hardly shows that |
| a builder names lots whose five signers do not count | not measured. On the rig the last 20 s went to such lots, and to offers that were open at slow hosts |
| the uplink's budget grows while the line has room | not measured. Before it had grown, an owner had 30 of its 45 peers waiting for the budget |
| a collect claims its memory before it reads, and a bridge has 48 replies on their way in place of 12 | not measured. Collects took 12.7% of a slow machine of the tenth and 0.6% of a fast one, by reading for replies that were then turned away |
| the lab gives its bridge the collector's limit, and code is served from the cache | on the tenth, 481 MB at most, against 781 |
| a builder says at once that receipts have come | in the model of 1,000 machines, 295 MB live at 300 s, against 352. Each figure has some of the modelled peers' |
| farewells are repeated, and only a new parcel undoes one | on the tenth all bridges ended with the last copies, and not 3 minutes later |

## Yielding

An earlier rule [held last copies back](load-redesign.md#the-tail-which-is-not-cut), and repair filled the gaps. This one pauses a peer for 40 s at most, and it ends when the bridge's own blocks are stored.
Those have items at every owner, so that needs no message. My first version yielded throughout, and left slow peers idle at the end.

## Tried, or weighed

| | |
| --- | --- |
| the uplink's budget grew by a batch in each tick | five copies of a long block over 3 Mbit/s took 70 s in place of 40. It now grows by what the line has carried |
| builders count by arithmetic alone, such as half of the core | not built. One lying owner could then have a lot counted with no honest copy on an idle network |
| another bridge takes over from a slow owner | not built. On the rig, slow machines' owners finished about when the others did |
| bridges end without the slowest machine's last copies | not built. Repair would make them at a higher price, during the traffic, and referees would contradict the excuse |

## At 1,000 machines

These are from [the model](load-redesign.md#the-model), with one run of seed 1 each, at `fc13190c`.

| | 100 machines | 1,000 |
| --- | --- | --- |
| offers | 2,130 | 2,251 |
| calls | 14,700 | 28,200 |
| half of the parcels that it owns are stored; all | 350 s; 373 s | 295 s; 457 s |
| the bridge ends | 796 s | 1,246 s |
| live memory with every peer busy | | 232 MB |

`TestTenTimesTheMachinesCostABridgeFewMoreOffers` asserts the ratio of 1.25 with a fifth of the blocks, and measured 1.05.

## Processor time

[The benchmark](load-roofline.md#the-benchmark) ran twice for each build, in turns, on four cores of a busy machine. The third release took 167 and 166 CPU-seconds, and a build with the changes up to "locators first" 120 and 154.
So the ratio is 0.72 in one pair and **0.93** in the other, where the target is 0.75. The builder's part, whose work is the same in all four, ranged from 16.5 to 21.1 s. Most of any gain is probably repair's.
