# The tenth, after repair's new rule

## With partner bridges

**Questions.** [The last tenth stalled](the-stalled-tenth.md) while repair filled every core. Repair has a new rule since, regions are 16 hosts wide, identities are anchored, and epochs are items.
None of that has met separate machines.

1. Does the load end under repair's new rule, on machines with one core?
2. Where does its time go?
3. What is in the slowest 1% of traces?

One machine cannot say. A tenth takes 100 cores and 350 GB of disk, and the earlier rules failed only where tunnels and a host took a third of each core.

**The load did not end.** [The run](../experiments/scale/results/tenth-partners), once, at `f018109a`, was stopped after 550 s with 0.7% of the blocks stored, and 87% of the receipts in. No traffic ran. It took 22 core-hours.

Cores were idle for 0.5% of the time. Peers had 46%, the bridge 11%, the kernel and the tunnels 27%, and the host took 15%. A machine sent 44 Mbit/s, three fifths of it from peers.
Repair copied 25 to 44 items a second to each peer, from 20 s into the load on. The loads that ended had 2.

| of the peers' processor time, in profiles of 40 | % |
| --- | --- |
| the load: fetching and replaying, storing, and answering the bridge | 21 |
| repair's plans | 11 |
| repair's pulls and writes | 11 |
| serving those pulls and listings | 7 |
| audits, both ends | 6 |
| polls and summaries | 2 |
| membership | 4 |
| the collector, the transport and the scheduler, for all of the above | 38 |

**A wrong guess:** that the share had failed to fall. [Its least](spare-time-repair.md) is 16 KiB/s, which was reckoned in bundles. In locators that is about 30 a second, each with a disk read, a proof and an index entry.
Plans, polls and audits cost by the second whatever the share is, and a region of 16 has more partners to plan for. So upkeep took twice what the load did.
Two machines wrote the profiles, and a third wrote some that were not gathered.

## With slices

**Questions.** Does a tenth load within 450 s once no bridge waits for another? Does it then keep every promise, with a p50 / p99 of at most 180 / 620 ms outside the partition?
The feeds between machines have never run on separate ones.

**A control.** Both runs stalled, so: does the same build load if repair makes no plans until the load has ended?

**One more.** The fourth loaded, and collapsed after its partition. Does the bound on losses' work prevent that, if it holds on any full core, and not only in a backfill?
