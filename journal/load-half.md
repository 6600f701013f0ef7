# A load at about half the first release's time

**Decision.** An owner leaves replays to the holders, a peer's timers are slacker in a backfill, polls go through arrivals by merging, and an archive node asks for huge pages.
With a faster replay, a load takes **0.52** of the first release's processor time, where it took 0.60. **The target of half is just missed**, and the aim of 0.35 is out of reach.

## Timing

The benchmark is that of [load-roofline.md](load-roofline.md). Builds ran in turns. Figures are CPU-seconds.

| | builder | bridges | peers | together, three runs | over the release's |
| --- | --- | --- | --- | --- | --- |
| *8 threads of a machine that ran nothing else* | | | | | |
| `b6ef0fa` | 16 | 47 | 158 | 222, 205, 240 | |
| before the timers and the huge pages | 16 | 19 | 85 | 122, 120, 120 | 0.54 |
| *5 threads of a machine that ran other work* | | | | | |
| `b6ef0fa` | 20 | 53 | 176 | 249, 248, 237 | |
| `3d25f8b` | 18 | 21 | 86 | 132, 122, 124 | **0.52**; by pairs 0.53, 0.49, 0.52 |

## What each change gains by itself

Totals on a shared machine differ by a fifth for no reason, so each gain is from one pair of `perf` profiles, in the part that it touches.

| change | CPU-s saved |
| --- | --- |
| timers may be 4 ms late, not 0.5, while a backfill's writes keep coming | 5 |
| an owner does not replay | 4 |
| [a faster replay](gateway-cpu.md) | about 4, within the noise |
| arrivals are sorted by block, and ranges are merged and not sorted | 2.3 |
| huge pages and slack timers for the archive node | 2 |
| a receipt's tree is hashed once | 0.4 |
| a machine of the full test passes over the ledger once, not twice | none here; up to 14 there, by the cost of a pass |

**The runtime's monitor thread** polls 50 times after each fsync. It was 5% of the peers' time here, and 4.5% of the whole core on small machines. Only a privileged process may slacken one other thread,
so all are, and only while they have bulk work. The change stops the program until every thread has left the kernel, so it is made just after a write has worked.

**Without the owner's replay,** a partner's junk can reach a peer, which then shuns the owner for 30 s. The owner replays that offer, drops what is wrong, and replays all of that partner's from then on.
My first version missed a second way to do harm. A peer signs for a key that it already holds, and then fails a spot check against the junk. So a failed check has the offer replayed too.

## Tried, and not kept

| | result |
| --- | --- |
| building a range's bundles as its blocks are sealed, on the trees at hand | 16.8 s against 16.1, and 1.14 GB against 0.99. The second hashing goes, but the trees are cold by then |
| huge pages for bridges | their page faults took 8.5 s, against 1.7 to 6. A small heap pays for whole pages |
| `SCHED_BATCH` for all processes | up to 5%, within the noise. It helps only where many peers share a core |

## What is left

Replays are about 31 s, the transport 15, the store 11, the builder 15, and allocation 8. Nothing else has 5. The 1.1 copies in the radius cost 10 s, and would take the ratio to 0.47; they stay, as the defence against a few ground identities.
On small machines, the programs had 75% of the core that was not stolen, the tunnels 14% and the kernel's threads 11%.
