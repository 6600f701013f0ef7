# Quorums first, on many machines

**Question.** [The last tenth](the-new-load-on-many-machines.md) loaded in 988 s and refused too much after its partition. Since then a backfill makes its quorums first,
repair keeps out of a load, and a late peer no longer says that it is busy. Does a tenth now load within 500 s and keep every promise? If so, does half, which collapsed at `ba63e99`, reach its sweep?

One machine cannot say. It fits 24 machines at a tenth of their weight, and has neither their tunnels nor 500 partners for each bridge.

## The tenth

It kept every promise, and took 50 core-hours. Each run was made once, on different machines, whose speeds differ by a factor of two. No change was measured by itself.

| | `ba63e99` | [`87c62396`](../experiments/scale/results/tenth-refusing) | [`df4c2f09`](../experiments/scale/results/tenth) |
| --- | --- | --- | --- |
| the last block is stored; the last bridge ends | 689 s; 881 s | 988 s; 1,236 s | 372 s; 800 s |
| the process with a bridge, most in the load | | 781 MB | 481 MB |
| refused in the partition; outside it | 201; 0 | 290; 59 | 148; 0 |
| warm p50 / p99 of the worst 10 s before the faults, ms | 225 / 621 | 218 / 672 | 154 / 470 |
| warm p50 / p99 outside the partition | 251 / 836 | 266 / 1,329 | 178 / 788 |
| mirrors of a block | 0 | 0 | 0.7 |
| from a death to 8 copies, longest | 201 s | 240 s | 264 s |
| a peer's peak memory, most | 74 MB | 70 MB | 73 MB |

- **The bridges end 430 s after the last block.** The slowest machine had 55% of its share at 362 s, and took last copies until 800 s. All 100 bridges then ended together.
- **Repair is what misses the p99.** From the partition's end until the sweep, a peer copied 16 to 20 items a second and sent 1.2 Mbit/s, and peers kept half of each core. The median wait was 140 ms before, and still 217 at the end.
  The 88% of requests whose own machine was on time had 164 / 602 ms.
- **Choosing mirrors is dear.** By `perf`, `planner.watchHints` had 12% of a fast core in the mirrors stage. In quiet traffic it had 5% of a slow one, where all serving had 9%.
- Just before the faults a peer used 1.3% of a core and sent 375 kbit/s to others. No stage was wholly at rest.
- The lab's process reached 976 MB while it built its blocks, before its bridge began.

**An error in the run.** The traffic's time reached the machines 14 s after it had passed, so they sent their first requests in a burst, within the warm-up. The faults were then scheduled 15 s late, as their logged times show.
Merged with the planned times, the run breaks a promise, with 0.16% refused outside the partition. Merged with the logged times, it has none: all 148 refusals were on the cut-off side, and due between 225.9 and 251.0 s.
The traffic after the partition was 75 s long and not 90, which flatters the wait outside it a little.
