# Quorums first, on many machines

**Question.** [The last tenth](the-new-load-on-many-machines.md) loaded in 988 s and refused too much after its partition. Since then a backfill makes its quorums first,
repair keeps out of a load, and a late peer no longer says that it is busy. Does a tenth now load within 500 s and keep every promise? If so, does half, which collapsed at `ba63e99`, reach its sweep?

One machine cannot say. It fits 24 machines at a tenth of their weight, and has neither their tunnels nor 500 partners for each bridge.

## The tenth

It kept every promise, and took 50 core-hours. Each run was made once, on different machines, whose speeds differ by a factor of two. No change was measured by itself.

| | `ba63e99` | [`87c62396`](../experiments/scale/results/tenth-refusing) | [`df4c2f09`](../experiments/scale/results/tenth-quorums) |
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

## Half

[It](../experiments/scale/results/half-refusing) ran once, at `bec88d65`, and took 360 core-hours. **It did not collapse, but it broke one promise.** All million blocks were stored and no bridge was killed, where `ba63e99` stored 7,289 and lost 202 bridges.
Its reports have the figures. Before the faults, the wait was no longer than the tenth's.

| seconds after the bridges start | 200 | 320 | 470 | 560 | 650 | 770 | 890 | 991 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blocks not yet stored | 953,396 | 498,018 | 96,335 | 13,426 | 5,770 | 5,004 | 2,628 | 0 |

- **The last 1% took 40% of the load,** with peers and bridges using a quarter of a core or less in the mean. At 850 s, 480 builders each lacked up to 17 blocks. That would fit a few slow owners or shards, but was not traced.
  Bridges logged 7,813 times that they placed items on a peer that partners had passed over. Four gave up an honest partner whose samples had failed.
- **`STALLED` misled.** At 540 s, 253 machines said it, and the load went on to finish.
- **The bridges ended at about 1,450 s,** almost 8 minutes after the last block. For lack of time the mirrors stage was begun at 1,190 s, so their last packets were delayed. Those whose logs were read had ended before the traffic.
- **Two of the sweep's 1,800 traces were refused,** though their blocks have copies. Both were machine 447's requests for whole blocks, and in 10 s only one of 31 peers answered.
  At the same moment it traced a transaction of each of those blocks in a second, and they had 10 and 11 copies. So suspect a new client's search for holders; the cause was not traced. The sweep's traces all start together, and took over a second in the median. [refusals.jsonl](../experiments/scale/results/half-refusing/refusals.jsonl) has them.
- Of the 18 refusals outside the partition, 10 came in the first 30 s, nine of them on one machine. The other 8 were due within 10 s of the partition's end, and the healing took 11 s to reach every machine. The merge used the planned times.
  Those 10 s had a p99 of 5 s, and count as outside the partition. From 260 s on it was 588 to 686 ms.
- Repair again ran flat to the end: 1.05 Mbit/s a peer, with peers using 42 to 46% of each core, against 16 to 23% before.

Eight machines of the tenth and four of half wrote profiles, which may have raised the peaks of memory.

## Next

1. The two refusals at the sweep, since they break a promise.
2. The load's last 1%, and the bridges' late end. The full test cannot load in 20 minutes with them. A builder should log what its oldest unstored block waits for.
3. The copying after a partition. Mirrors fell from 6 a peer to under 4 in the tenth, so some of it may be their refill. Count it apart from repair.
4. The cost of choosing mirrors, and a peer's memory.

## Both runs side by side

| loading | must | a tenth | half |
| --- | --- | --- | --- |
| from starting the peers until all have joined and the blocks are built | | 110 s | 216 s |
| from starting the bridges until the last block is stored | 500 s for a tenth | 372 s | 991 s, and 99% by 620 |
| from starting the peers until then (`load_s`) | 1,200 s for the full test | 513 s | **1,217 s** |
| from starting the bridges until the last has ended | | 800 s | 1,464 s |
| memory of the process that holds a bridge and the lab, in the load, median and most | 500 MB | 437 MB, 481 MB | 453 MB, **552 MB** |

330 s of traffic followed. A tenth of the machines were destroyed at 120 s, and 30% of the others were cut off from 210 to 240 s. In the smaller run, both came 15 s later.

| traffic | must | a tenth | half |
| --- | --- | --- | --- |
| answers checked; wrong | none wrong | 58,109; 0 | 305,021; 0 |
| stored transactions refused in the partition; outside it | 0.01% outside | 148; 0 | 560; 18, or 0.006% |
| traces by new clients afterwards; refused | none refused | 360; 0 | 1,800; **2** |
| invalid responses; detected; honest peers banned | | 3,054; 3,054; 0 | 7,512; 7,512; 0 |
| blocks lost; fewest honest copies at the end | 0; 5 | 0; 6 | 0; 6 |
| from a death to 8 copies, median and longest | 5 min | 63 s, 264 s | 79 s, 219 s; one watched block was still short at the end |
| warm p50 / p99 of each 10 s between the warm-up and the faults, ms | 160 / 480 | 136 to 154 / 415 to 470 | 136 to 140 / 384 to 411 |
| warm p50 / p99 outside the partition | 180 / 620 | 178 / **788** | 166 / **798** |
| the same in the 30 s after the destruction | | 141 / 489 | 143 / 432 |
| a peer's peak memory, median and most | 60 MB | 54 MB, **73 MB** | 53 MB, **74 MB** |
