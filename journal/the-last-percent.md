# The last percent of a load

**The changes described here were made on a branch, `5e565ca6`, that was never released.** The entry is kept for its measurements.

**Decision.** Both members of a team place every shard of its stretch. A builder hands the last sixteenth of a wave to the deputies too. A bridge makes half the garbage that it did.

## The problem

[Half of the full test](quorums-first-on-many-machines.md#half) stored 99% of its blocks in 620 s, and the rest at 991. Its bridges ended at 1,464 s. Nothing had logged what they waited for.

But the records have the second at which each block was stored. I drew the 55 million transactions from the seed again, and listed for each shard when the blocks with an item in it were stored.
A late shard shows as one that no early block has.

| seconds | what was unstored | cause |
| --- | --- | --- |
| 640 to 991 | **three shards of 32,768**; two more of the kind took 476 and 584 s | each was the first or last of a team's stretch |
| 470 to 640 | the bundles of six owners, on some of the slowest machines | their bridges had a fifth of a core, and used all of it throughout |
| 430 to 540 | the bundles of three of their teammates | probably the slow deputy, which had yet to prove their signers for bundles |
| 1,050 to 1,464 | nothing; hardly a copy was made either | builders returned what full peers had declined, a few at a time |

My first guesses were chance crowds, the edge of the inner core, and peers that refuse a shard. Only one shard, at 576 s, had a crowd. The shards' numbers gave it away: 2,752, 21,888 and 24,640 are multiples of 64.

**The edge.** Stretches are not aligned to powers of two. A shard just past a high bit is far, by XOR, from the rest of its stretch, and has peers of its own. Members owned alternate shards, so the deputy never met those peers.
All five shards had a liar in the inner core. With no opinion of it, builders waited until the owner had made its last copies everywhere.

**The slow bridges** spent over a third of their time in the collector, by the profile of a slow machine of the tenth. The heap is near its limit, so garbage is dear.
The dearest allocation was that of a request for rare code, which read a whole batch from the spool into new memory.

**The end.** Of the 70 peers that builders supplied most, 65 had places for 48 to 64 shards, where about 57 fill a disk. A builder kept a finished owner's leftovers while the deputy called the peer pending.
Any parcel on its way made every peer pending, so each builder that got through held up the others. The logs have them in bursts of five to ten.

**The four honest partners that were given up** were not traced. A test shows one way to it: the same wrongly excused peer could be sampled three times.

## What each change gains by itself

Tests are in `internal/bridge`, on a simulated clock with real peers and bridges. "Before" is `1290f329`.

| change | measured | before | after |
| --- | --- | --- | --- |
| a team's members own its parcels in turn, and not its shards | `TestAShardAtTheEdgeOfAStretchIsStoredWithTheRest` | 184 s | 5 s |
| the same | calls in the model of 500 machines | 19,100 | 14,500 |
| backups | `TestADeputyTakesOverFromASlowOwner` | 198 s | **210 s** |
| and the builder then tries peers in a slow deputy's place; a peer's first offers are bundles | the same | 210 s | 20 to 25 s |
| less garbage | allocated by the bridge in that model, which has no code | 3.4 GB | 1.7 GB |
| all of those | its processor time there, without the background collector | 21.6 s | 18.9 s |
| leftovers go to the deputy at once | `TestLeftoversDoNotWaitForAnIdleDeputy` | unsettled at 30 s | settled |
| a peer refutes a team once | `TestTwoMistakesDoNotFailATeam` | given up | kept |
| all | `TestManyPartnersOnUnevenMachines -partners 160`: stored; ended; partners given up | 86 s; 157 s; 1 | 84 s; 100 s; 0 |

Backups alone gained nothing, because a slow partner is a slow deputy too. The new `waits_for` showed that at once.

On [the rig](quorums-first.md#the-rig) of 24 machines and 210 blocks each, with peers of 44 MB so that some fill, each build ran once:

| | stored, s | bridges ended, s | receipts | the bridge's process, most MB |
| --- | --- | --- | --- | --- |
| `1290f329` | 81 | 161 | 89,000 | 156 |
| parcels in turn, backups, less garbage | 69 | 139 | 71,000 | 171 |
| all | 62 | 87 | 67,000 | 175 |

**Costs.** Parcels are twice as large, and an owner reports bundles when all of a parcel's are stored. In the model its median parcel is stored at 372 to 402 s in place of 299 to 308, and its last at 442 to 457 in place of 413 to 446.
Backups can place a sixteenth of a wave twice. A deputy has room for most of another owner's bundles, but for only a fifth of its locators until its own have settled.

## On a tenth

One run of `7992e1cb`, on other machines than the last, and with other changes too. It cannot tell them apart, and the last tenth had no such tail as half did.

| | `df4c2f09` | `7992e1cb` |
| --- | --- | --- |
| the last block is stored; the bridges end | 372 s; 800 s | 343 s; 624 s |
| processor time of the process with a bridge, median and most | 45 s, 82 s | 40 s, 61 s |
| its memory, most | 481 MB | 442 MB |

Builders backed up a handful of their 270 parcels each, from 277 s on. The slowest owners finished by themselves within 20 s of the last block, so backups gained little there.
After that, last copies waited for four machines whose cores were full nearly to the end. Builders still supply full peers one by one: they logged that 480 times, against 676.

## Weighed, and not built

| | why not |
| --- | --- |
| align stretches to pairs of shards | it mends the edge and not the crowd, and saves no calls |
| both members are told of each parcel, and fetch only as they catch up | on paper it takes a 1.8 times slower owner from 520 s to 390. But it needs waves of under 64 MB on every machine, and one lot that waits for a slow peer would stop the fetching |
| the lab's peers at the lowest priority | it would speed the test, and not the product |
| bridges end without the slowest machine's last copies | that machine took 3 MB/s with a full core until 1,100 s. Repair would make the same copies at a higher price. So a load still ends minutes after its last block |

## Joining and building

That took 110 s on the tenth and 216 on half, in each case on the slowest machine. It is not changed.

- A machine passes over the whole chain's model, for its range's state and its clients' hashes. That takes 2 µs a block on a fast machine and 20 on a slow one: 4 s for a tenth, 20 for half, and 40 for the whole.
- It builds its blocks in 20 to 30 s more. Meanwhile it has a fifth to a third of the core, since its 20 peers and their tunnels take the rest for their first 130 s.

So expect about 260 s at full size. Hashes could wait until after the load, but a slow machine with a late range must pass over the chain all the same.

## Processor time for each MB

[The benchmark](load-roofline.md#the-benchmark) ran on four cores of a busy machine, in turns with `ba63e99`. That took 132 and 134 CPU-seconds, and this work 125 and **151**, and 129 in a later run by itself.
**The target of 0.75 is missed.** The profile is flat: verifying has 26%, the store 8%, and system calls 15%. Those bridges are too small to reach the collector's limit.
