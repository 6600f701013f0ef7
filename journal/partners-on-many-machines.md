# Partner bridges on many machines

These are the runs of the design that slices replaced, up to `a7c9ab9f`. [tenths-of-today](tenths-of-today.md) has the later ones.

A machine has one core, 20 peers of 350 MB, a bridge with 2,000 blocks, and 40 clients. The network is `wan`, with 20% dishonest peers and 15% churn an hour, and no state index.
Each row is one run of another version, newest first. Figures in bold miss their targets.

| a tenth: 100 machines | from the bridges' start to the last stored block (target: 450 s) | warm p50 / p99 outside the partition (180 / 620 ms) | promises |
| --- | --- | --- | --- |
| [`tenth-deadline`](../experiments/scale/results/tenth-deadline) | **stopped at 1,273 s, with 90% stored** | | no requests were sent |
| [`tenth-moved`](../experiments/scale/results/tenth-moved), unreleased | 371 s | 141 / 488, after a rest of 11 minutes in place of 4 | kept |
| [`tenth-tails`](../experiments/scale/results/tenth-tails), unreleased | 343 s | 160 / **650** | kept |
| [`tenth-quorums`](../experiments/scale/results/tenth-quorums) | 372 s | 178 / **788** | kept |

| half: 500 machines | from the peers' start to the last stored block (target: 1,200 s) | warm p50 / p99 outside the partition | promises |
| --- | --- | --- | --- |
| [`half-moved`](../experiments/scale/results/half-moved), unreleased | **about 1,755 s;** the bridges had not ended 2,490 s after their start | | no requests were sent |
| [`half-crawling`](../experiments/scale/results/half-crawling), unreleased | **stopped 960 s after the bridges' start, with 75% stored** | | no requests were sent |
| [`half-refusing`](../experiments/scale/results/half-refusing) | **1,217 s** | 166 / **798** | **2 of the 1,800 final traces were refused** |

The traffic lasts 330 s. A tenth of the machines are destroyed at 120 s, and 30% of the others are cut off from 210 to 240 s.
A peer's memory peaked at 62 to 74 MB, and that of the process with a bridge at 442 to 552 MB during the load.

Bridges hand each other work, so a load ends with the slowest of them. In the stalled tenth, [repair also filled the cores](the-stalled-tenth.md).
The journal has the other runs' causes and departures from the steps below: [the oldest pair](quorums-first-on-many-machines.md), [the next](the-tails-on-many-machines.md), and [the last](moved-parcels-on-many-machines.md).
