# A plan assesses only the shards whose inputs have changed

**Decision.** A shard keeps its last assessment until something that it read has changed, or a time that it asked about has come, and for 45 s at most.

## The problem

A plan went through every holder of every shard, and ran about once a second. With [regions of 16](region.md) that was 38% and 47% of all peers' processor time in two runs of `experiments/repaircost`:
40 real peers, a tenth of them replaced, with 16 and 8 shard bits. The profile was flat, and mostly misses of the cache.

## Options

| option | verdict |
| --- | --- |
| make each step cheaper | taken where a step was quadratic: whether a sync is owed, and whether a partner offers anything, are worked out once in a plan and not five times |
| skip only shards that are whole everywhere | not built. In a repair half of a peer's shards have a lagging holder for minutes, and nothing changes in most of them |
| track which shards each partner's change touches | not built. A peer's shards share nearly all their partners |
| **keep each assessment, with what it read** | taken |

The planner was already meant to need no plan unless an event came or a booked time passed. The same holds for one shard. Its inputs are the peer's own state, each partner's standing,
its own holding, the claims to it, and its neighbourhood. A change of the first two wakes all shards. Every question about the time passes through one function, which ends the rest at that time.

Some fields recorded that a plan had found a copy in order, such as when a holder last kept pace. A shard that wakes is credited with the plans that it slept through, or a holder would lose its grace.

Three smaller changes came with it.

- A change in the table used to redo every neighbourhood. Now it must be among the 288 peers nearest to this one, or move the size by a 128th.
- A poll is answered from the last plan's tallies, with which the status in pongs agrees. Reading the store for each was 9% with 16 shard bits.
- On full cores, a plan for news that is not urgent waits up to 3 s, where it waited 1 s.

To check that nothing else had changed, I ran six simulations with and without rests, and compared every job and its time. Two were identical.
The other four first differed after 3,600 to 15,000 jobs, by a nudge or a poll that went a fraction of a second earlier or later.

## What it gained

With 8 shard bits, plans took 60 s of the peers' 124 in the 80 s after the deaths, and then 23 s of 78. Each is one run on a busy machine, which copied 459 and 357 MB. Half of all shards rested in a plan.

The time for each MB is still above the release's, which keeps 11 copies where this keeps 17:

| `repaircost -peers 24 -blocks 1200 -bits 7 -settle 100s -span 70s`, ms a MB | the release | now |
| --- | --- | --- |
| seed 1; today's run was being profiled | 74 | 105 |
| seed 2 | 70 | 80 |

Those count all that the peers do in 70 s, the emulation of their lines included. The profile is flat: pulling and serving take a fifth, half of it the replay, and plans 8%.
Packets, the scheduler and garbage take most of the rest. So the next gain is in fewer polls, pings and small calls for each MB, and not in the planner.
