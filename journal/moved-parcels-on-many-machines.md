# Moved parcels, on many machines

**The changes described here were made on a branch, `5e565ca6`, that was never released.** The entry is kept for its measurements.

**Questions.** In [the last runs](the-tails-on-many-machines.md), half's load crawled behind about 15 starved machines, and the tenth missed its targets for latency and memory.
Since then a builder [moves its slowest parcels to other bridges](bugs/slow-owners.md), new clients search less, and peers allocate less.

1. Does half now load within 1,200 s of `load_s`, past starved machines?
2. Does it sweep with no refusal?
3. Does the tenth meet a p99 of 620 ms outside the partition, and 60 MB a peer?

One machine cannot say. It has neither 500 partners for each bridge nor 10,000 peers at full weight, and its rig only imitates a starved machine.
A tenth runs first, and half only if the tenth keeps every promise. Half is judged by the curve of all its machines, and is stopped only if it stalls or its machines' time runs out.

**Answers.** No: about 1,755 s, though the load now finishes. Unknown: half never reached its traffic. Yes for the p99, and nearly for memory.
Each run was made once, on different machines. No change was measured by itself here.

## The tenth

It kept every promise, and took 58 core-hours.

| | [`7992e1cb`](../experiments/scale/results/tenth-tails) | [`cb0e3e98`](../experiments/scale/results/tenth-moved) |
| --- | --- | --- |
| half of the blocks are stored; 99%; all | 237 s; 305 s; 343 s | 235 s; 309 s; 371 s |
| the last bridge ends | 624 s | 713 s |
| refused in the partition; outside it | 101; 0 | 84; 0 |
| warm p50 / p99 outside the partition | 160 / 650 ms | 141 / 488 ms |
| the same by the faults' measured times | 160 / 628 ms | 140 / 472 ms |
| p99 of each 10 s after the partition | 2,018, 978, 767 ms | 1,282, 546, 462 ms |
| peers over 60 MB, of 1,740; the largest | 59; 67 MB | 4; 62 MB |
| from a death to 8 copies, longest | 234 s | 127 s |
| fewest honest copies | 7 | 6 |

Every builder moved some parcels, and the load was a little slower. With no starved machine, there was nothing to gain.

**The lower p99 may not be the code's doing.** The last run had one stuck machine, and this one had none. And the steps were taken late:
the network idled for 205 s after the load, and the mirrors stage lasted 452 s in place of 240. So the first fill of mirrors had ended when the traffic began.

Other departures: the machines got the traffic's start time under a second after it had passed. The destruction came at 121.5 s, and the partition lasted from 211.4 to 242.1.
Three machines wrote profiles, and are left out of the count of peers. Three more ran `perf`, three times for 12 s. The rehearsed build was nine commits older.

## Half

[It](../experiments/scale/results/half-moved) ran at `ff382210`, which was rehearsed, and took 451 core-hours. No machine was replaced.

| seconds after the bridges start, until this share is stored | 50% | 90% | 99% | 99.9% | all |
| --- | --- | --- | --- | --- | --- |
| [`bec88d65`](../experiments/scale/results/half-refusing) | under 400 | under 500 | about 600 | about 950 | 991 |
| [`b64448ef`](../experiments/scale/results/half-crawling), stopped at 960 s with 75% | over 600 | | | | |
| `ff382210` | 358 | 551 | 806 | 1,201 | 1,388 |

- **A starved machine no longer stops the load.** Machine 155 was 2.5 times as slow as the median, and had no idle time at 400 s. It had 4 blocks stored at 418 s and 965 at 776 s, and was not the last to finish. The load was still slower than at `bec88d65`.
- **That machine cost 90 s before the load.** It was ready at 362 s, and all others by 272. Without it, `load_s` would still have missed.
- **The last 1% took 42% of the time.** The two builders that were furthest behind at 1,150 s each waited about three minutes for one parcel of locators, at partner 272. Each parcel held up some 150 blocks. Why it was slow was not traced.
- **The sixth to eighth copies took about as long again.** The median builder had 53 parcels out at 1,456 s, 21 at 1,638 s and 2 at 2,004 s. Many waited for one peer's signature: builder 0 named the same peer and bundle at 790 and at 1,125 s.
- **No bridge ends before its partners.** At 2,490 s, 485 waited only for unfinished partners, and named lost machine 138 as one. Ten still had a parcel at partner 412, which had waited for the same peer at 2,007 s. How long they would have gone on is not known.
- **Four machines were lost** between 1,440 and 2,050 s, either taken back by their host or out of memory. At their last progress lines, the lab and the peers used at most 1.3 GB of 4.
  Machines 138, 417 and 491 left no record, since none was collected until then. So the reports have 6,000 blocks unstored and no `load_s`, though those machines' lines showed 2,000 stored each. The times here are from the other 497 records.
- The process with a bridge reached 473 MB in the load. On 37 of 494 machines a peer passed 60 MB, and the largest had 67.
- Peers warned 87 times that most others were silent, though there was no partition.

The mirrors stage waits for the bridges to end. They had not when the time set for the run was up, so **no traffic, fault or sweep ran**, and the copies were never counted.
The two refusals at `bec88d65`'s sweep therefore remain the last word on that size.
Each bridge started 3 s after it was told to, all within 4 s. Three machines wrote profiles, which were not gathered. Logs were gathered from all machines six times before the end.

## Next

1. Find why one peer's missing signature holds a parcel for minutes. Consider leaving the sixth to eighth copies to repair sooner.
2. In the model, lose a partner during the last copies, and time the others' end.
3. Collect records as soon as every block is stored. Allow 500 machines 80 minutes, or decide beforehand to start the traffic beside the last copies.
