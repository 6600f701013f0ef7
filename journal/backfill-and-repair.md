# Repair against a backfill, on small machines

**Decision.** In a backfill, only deaths are signs of danger, and a peer learns of the backfill from its partners too. That replaced a rule for overloaded peers, which
put off rescues, and with which 100 one-core machines stalled. [The protocol](../docs/protocol/repair.md#while-bridges-write) has the rules.

Every run had 20 peers and 2,000 blocks for each one-core machine, with 20% liars. A machine's share is about a million items. Each row is one run, and most were stopped
after a few minutes. Groups of machines differ by a quarter or more, so small differences mean nothing.

## The first attempts, on 20 machines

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

## The stall on 100 machines

The build was `53d404f` with the deferral of `a0fef37`, which also repairs a shard once three places are silent, or one has been for 45 s.

| minutes into the backfill | seen |
| --- | --- |
| 8 | 1,400 items a second. Machines had from 267,000 to 901,000 |
| 10 to 15 | the rate halves, with cores still full |
| 15 to 30 | bridges give up on partners over 300 times. Peers log "most peers are silent" about 4,000 times |
| 33 | machines have a fifth more than their share, but for the slowest. 13% of blocks are stored, since a block waits for some 50 owners |

In the profiles, repair's pulls cost peers as much as the bridges' did, and planning as much again. My guess was that fast machines get their share
and leave the overload, while the slowest look dead. That was wrong.

## The cause

I added throwaway counters to every peer: pings and their times, jobs by kind and outcome, items by who brought them, and each shard's state in each plan. Two groups of 25 machines
ran side by side. Rates are for one machine, at 3 to 5 minutes.

| build | items a second from bridges; by repair | polls; plans a second | all 50,000 blocks stored |
| --- | --- | --- | --- |
| `fa7f221`, with the rule for overload | 1,150; 170 | 35; 19 | no: 14% after 10.5 minutes |
| the same with no plans at all | 2,000; 0 | 0; 0 | 8.5 minutes |
| only deaths open a shard; a poll each minute, a plan each 10 s. Two groups | 1,620 and 1,340; 270 and 530, at 2.5 minutes and rising | 10 and 20; 11 and 14 | stopped |
| **and a peer heeds its partners' word that they are filling** | 2,000; 0 to 5 | 9; 10 | 8.2 minutes |
| the same, with a process that spins on 2 of the 25 machines | 1,950; 5 to 50 | 9; 11 | 8.2 minutes |

The last three rows also have the first cut in a load's processor time, which was worth about a fifth of the peers' half of the core.

The counters showed three things.

- **Pings were not the trouble.** Under 1% failed, and hardly any place was silent. They fail only after repair has begun.
- **Watching cost a fifth by itself.** In the first two minutes nothing was copied, and the rate was 1,650 against 2,100. Every write changed the status in a peer's pongs, so each pong set off a plan,
  and each partner was polled every 20 s for gaps that nobody would act on for 3 minutes.
- **Six shards in ten looked scarce**, by tallies that lag by minutes. So whatever opened a shard set off a rescue at full rank. It always began 130 to 150 s into the load.

That time gave it away. A bridge stops writing to a peer that fails a spot check, and a fifth are liars, who run the same repair as anyone. For them the backfill ended 90 s later. They then saw
full partners and scarce shards, pulled everything, and nudged their partners, who obey a nudge at once. An honest peer with one bad spot check does the same.
The first release waited 30 minutes, and so never met this.

## Options

| option | why not |
| --- | --- |
| No plans in a backfill | A real backfill lasts for days, and hosts leave meanwhile |
| Any sound partner's word that it is filling | One liar could then slow the repair of all its shards for good. A majority of all fellow owners' claims is out of liars' reach |
| A share of the peer's time for repair | The work was false, and a fair share of it is still waste |
| Polls each minute, whatever the status says | Tried. A short load ended with summaries from before partners owned anything, so after a partition their places were not kept: 1,613 to 2,334 items in place of 1,360. The status now leaves out only the tallies that are changing |
| Any one silence opens a shard | It is rare but dear while most look scarce. One death leaves 4 copies, so only its heir is nudged |

Three new cases in the planners' simulation fail on the old rule, on every seed: peers that are passed over, two deaths in an overload, and one.

## What showed on 50 machines

These came one after another, each from a run or two of a few minutes. Their raw output was not kept, so the figures are from my notes.

| finding | change | gain |
| --- | --- | --- |
| Fast machines finished early, and their routine repair then loaded the slow ones that everybody was waiting for | After a backfill, a gap that is no danger waits until the machines are idle, for up to 10 minutes | From about 8% stored after 8.5 minutes to all in 537 s. The first run had a flawed start, so the gain is overstated |
| Each poll sorted the list of freshly written blocks anew | It is coarsened once | A tenth of the peers' processor time, by profile |
| On the slowest machines pings waited seconds in the socket, each with its repeats behind it, and all were answered | An ask that has waited 2 s is dropped | Not timed by itself |

The last 3 of those 9 minutes were nearly idle. [hundred-machines.md](hundred-machines.md) has the run at 100.

For five minutes after the last block is stored, repair copies about a fifth as much again. Liars catch up then, and holes are filled.

The reports of the stalled run and of an earlier thin one are in `experiments/scale/results`, as `100-stalled` and `20-thin`.

## Other costs

- The shuffle gained nothing at 20 machines, where batches are fat anyway. Whether it pays at 1,000 is not known.
- With 1,600 empty peers on 40 machines, each still served 6 to 8 slices a second after 3 minutes, since moving hints set off whole copies of tables. `dd690ed` bounds those. That was not measured again.
- After a partition of 25 s healed, the p50 stayed above 340 ms for the 19 s that were left, while repair sent 2 Mbit/s a peer.
- At 2 million blocks a machine needs about 60 s of a fast core before it is ready, and 1.5 GB for a moment. Passing over the ledger is 14 s of that, up to twice.
- The reference for 1,000 machines is 530 MB, since it has every locator's shard. So it is not committed. The index is 700 KB.
