# The new load on many machines

**Question.** The bridges' shuffle, the peers' patience, placement and the store have all changed since `ba63e99`, and have run only on one machine, mostly in models.
Does a tenth of the full test now load within 500 s and keep every promise through its faults? If so, does half, which collapsed at `ba63e99`, reach its sweep?

One machine cannot say. A tenth needs 100 cores and 400 GB of disk, and what is in doubt is how a bridge, 20 peers and the kernel share one full core.
100 machines are the fewest that can be compared with the release's run.

**Outcome.** No, to both. The first run stalled. The second reached its sweep with nothing lost or wrong, but loaded in 988 s against the release's 689, and broke the promise on refusals.
So half was not tried, and nothing is known of the new shuffle at the size that it was made for. [Later runs](quorums-first-on-many-machines.md) are set beside the second.
Each run was made once, on different machines, whose speeds differ by a factor of two. They took 36 and 58 core-hours.

| | `ba63e99` | [`2c1710a3`](../experiments/scale/results/tenth-stalled) | [`87c62396`](../experiments/scale/results/tenth-refusing) |
| --- | --- | --- | --- |
| thousands of items a peer, about 240, 480 and 690 s after the bridges start | 40, 59, 62 | 34, 49, 57 | 38, 61, 68 |
| repair begins to copy in bulk | | at 130 s | at 400 s |
| blocks stored | all, in 689 s | 8,316, when it was stopped at 1,057 s | all, in 988 s |
| receipts | 1.9 million | | 2.7 million |

## The run that stalled

At the end 89% of the items had their receipts, and that grew by one point in 100 s. Nearly every core was full throughout, where the release's began to empty at 400 s.
A block needs all of its 56 items, so only 4% of the blocks were stored. At the end a slow owner had 229 parcels and no offer open, and a fast one still had 296.

| `perf`, share of the whole core, on a fast machine at 780 s | |
| --- | --- |
| repair's pulls, with their replays | 12.7% |
| answering other peers' requests for summaries | 6.5% |
| repair's planner | 5.6% |
| taking the bridges' offers | 1.3% |

So repair did the load's work, at a higher price. On a slow owner, 28% of the bridge's time also went to pruning its queues in `planner.take`.

The suspect was `f0c7361f`, by which a bridge held back the last copies of stored items while offers were slow. It had gained in a model that has no repair.
On real peers the gaps would call up repair, which keeps offers slow, which keeps the copies held.
`87c62396` undoes it, and repair then stayed out of the first 400 s. But that commit also prunes less, allows more stand-ins and counts laggards differently, so no change was measured by itself.

## Where the second load's time goes

| seconds | blocks stored | what goes on |
| --- | --- | --- |
| 0 to 400 | under a tenth | The processors are the limit, and items arrive about as fast as in the release. Peers have half of a core, and the bridge 7% |
| 400 to 720 | nine tenths | Repair copies up to 65 items a second for each peer, while the slowest machines still lack a third or more of theirs |
| 720 to 988 | 99% at 909 s | Peers use a quarter of a core. At 914 s, eleven builders lacked over 100 blocks each, and 71 lacked none |
| 988 to 1,236 | all | Every range is settled by the end, but 99 bridges end only about 230 s after the last block, 90 of them in the same second |

The first guess for the tail was the processor. But the median core is idle for 55% of its last 270 s, and only the slowest are full. A builder leaves a parcel with its owner until 3 minutes pass with no headway in any, which would fit. That was not traced.
The last row fits `depot.needed`: a bridge that has missed one farewell waits until its partners have been silent for 3 minutes. Any later request from a partner also undoes its farewell.

A peer ends with 68,600 items, against 62,600, since a shard now has about 11 places. On three machines the peers' time in the load went 14% to fetching and checking offers, 8% to repair's planner, 7% to its pulls, 4% to summaries and 8% to the collector.

The process that holds a bridge had 619 MB in the median, and 781 at most. The kernel killed none. The bridge's own part was not measured apart.

## Refusals after the partition

| seconds of traffic | refused: `ba63e99` | `87c62396` | warm p50 / p99, ms: `ba63e99` | `87c62396` |
| --- | --- | --- | --- | --- |
| 200 to 210 | 0 | 0 | 253 / 684 | 247 / 761 |
| 210 to 240, the partition | 184 | 267 | | |
| 240 to 250 | 0 | 31 | 389 / 5,136 | 518 / refused |
| 250 to 260 | 0 | 17 | 334 / 1,101 | 462 / refused |
| 260 to 280 | 0 | 4 | 294 / 891 to 1,011 | 376 / 1,444 to 2,661 |
| 320 to 330 | 0 | 0 | 240 / 696 | 320 / 1,055 |

These are warm requests alone. [One machine had hinted at this](lateness-and-silence.md), though there every refusal fell inside the partition.

- 39 of the 59 refusals were on the larger side, so it is not only that the cut-off machines recover slowly.
- 50 of the 52 warm ones met a late machine. Half of the 59 had asked 150 peers or more, where a request asks 19 in the mean. The two that were read had a holder's first byte within 1.3 s, and then spent 9 s on the transfer.
- The median request is still a third slower than the release's 80 s after the cut has healed, and peers keep half of each core to the end.

So the likely cause is an overload that feeds itself: a slow request asks ever more peers, on cores that repair has filled. Which change brought it on is not known.
The candidates are the peers' new patience, the wider core's extra repair, and the clients' new ways of asking. The run cannot tell them apart.

**An error in the run.** The times of the mirrors stage and of the traffic were given together. A machine ends the former as soon as it learns the latter, so 43 never began it, and delayed no packet until the traffic.
The other 57 delayed theirs for 135 s before it. No peer kept mirrors, as in the release's run, but peers' places may have been worse. That could explain the p99 before the faults, which is 70 ms over the release's. It is unlikely to explain refusals 4 minutes later.

## Next

1. The refusals, since they break a promise. Repeat them on one machine, with repair under way when the partition ends, and bound what a late request adds.
2. The load's last 270 s. Relieve an owner that is slow, and not only one that is silent.
3. Repair during a load, and the cost of its planner and summaries while shards change.
4. The wait for farewells, which costs a run 4 minutes.
5. Even with no tail the load would take about 700 s. To reach 500, each item must cost the slowest machines less. The kernel has over a third of their core, and the host a fifth.

Then run a tenth again, before half.
