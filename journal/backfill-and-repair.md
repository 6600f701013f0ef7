# Repair against a backfill, on small machines

**Not solved.** A peer that is both strained and being backfilled now defers repair. That holds for about ten minutes, and 100 one-core machines then stall.

Every run had 20 peers and 2,000 blocks for each one-core machine, with 20% liars. A machine's share is about a million items. Each row is one run, and most were stopped
after a few minutes. Groups of machines differ by a quarter or more, so small differences mean nothing.

## On 20 machines

| build | items a second, a machine | what a machine served |
| --- | --- | --- |
| `b6ef0fa` | 1,750; done in 10 minutes | |
| the repair planner as first written | 310, and falling | audits 2.3 MB/s, repair's pulls 1.1, the bridges' 0.7 |
| the same without mirrors | the same | |
| no plans until 30 s after a bridge's last write | 1,100 to 1,300 | repair began in the lulls |
| audits only in turn | 1,100, and falling | repair's pulls 1.2 to 3.8 MB/s |
| no plans at all | 1,750, in three builds of the bridge | |
| no plans, and no [shuffle](shuffle.md) | 2,200 | |
| overload outlasts a calm sample, and puts off syncs | 1,550 | repair's pulls came back after 5 minutes |
| a gap is left to the bridge while it changes, or until a partner dies | about 700, and falling | 90 nudges a second; offers fell to 1 |
| nothing is copied in an overload unless 4 places are silent | 1,400 | no pulls by repair in 150 s |

Such a machine carries about 4 MB/s in all. On it a peer waits up to a minute between offers, and pings fail for over 10 s. So shards look scarce and
holders dead. Repair then takes the processor from the bridge, which makes more look so. Each rule with an exception failed through that exception.

The first guess was mirrors, which were being copied because queues passed for distances. The second was polls. Counting requests by type refuted both in one run.

## On 100 machines

The build was `53d404f` with the deferral of `a0fef37`, which also repairs a shard once three places are silent, or one has been for 45 s.

| minutes into the backfill | seen |
| --- | --- |
| 8 | 1,400 items a second. Machines had from 267,000 to 901,000 |
| 10 to 15 | the rate halves, with cores still full |
| 15 to 30 | bridges give up on partners over 300 times. Peers log "most peers are silent" about 4,000 times |
| 33 | machines have a fifth more than their share, but for the slowest. 13% of blocks are stored, since a block waits for some 50 owners |

In the profiles, repair's pulls cost peers as much as the bridges' did, and planning as much again. The likely cause is not tested: fast machines get their share
and leave the overload, while the slowest look dead. Two runs would tell: one with no plans at all, and one in which a partner's filling claims prolong the overload.

## Other costs

- The shuffle gained nothing at 20 machines, where batches are fat anyway. Whether it pays at 1,000 is not known.
- With 1,600 empty peers on 40 machines, each still served 6 to 8 slices a second after 3 minutes, since moving hints set off whole copies of tables. `dd690ed` bounds those. That was not measured again.
- After a partition of 25 s healed, the p50 stayed above 340 ms for the 19 s that were left, while repair sent 2 Mbit/s a peer.
- At 2 million blocks a machine needs about 60 s of a fast core before it is ready, and 1.5 GB for a moment. Passing over the ledger is 14 s of that, up to twice.
- The reference for 1,000 machines is 530 MB, since it has every locator's shard. So it is not committed. The index is 700 KB.
