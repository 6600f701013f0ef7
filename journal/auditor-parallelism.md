# How many blocks an auditor fetches at once

**Decision.** A range of blocks steers its own parallelism, from 3 to 64, so that half of its fetches take over
a second (`internal/batch/throttle.go`).

## The problem

One auditor on a 50 Mbit/s line must get 20 blocks a second, and should fill 90% of the line. One block at a time
gave 3.7 to 6.7 blocks a second on the `wan` model, depending on the client's region: the line waits out two round
trips for each block.

## A fixed number

Commit 5df44f9 has this version. All figures are in simulated time, for a new client that traces 500 blocks from
64 peers. On `wan`, from `eu`:

| at once | blocks/s | line full | KB received a block |
| --- | --- | --- | --- |
| 1 | 6.7 | 25% | 224 |
| 8 | 28.1 | 92% | 199 |
| 16 | 27.4 | 97% | 217 |
| 32 | 26.1 | 99% | 230 |
| 96 | 24.4 | 99% | 246, and one refusal |

A full line is not a useful one: past the knee, the extra bytes are pieces that came twice. 16 looked right, until
other lines were tried. It filled 78% of 50 Mbit/s with smaller blocks, and on a slow line it collapsed.

## Steering

Every round trip takes 100 ms, and 0.3% of packets are lost. Each cell is blocks a second, and how full the line was
over the whole run, start and end included:

| | 5 Mbit/s | 50 Mbit/s | 200 Mbit/s |
| --- | --- | --- | --- |
| 16 at once | 0.1, and 434 of 500 refused | 27.9, 90% | 54.5, 41% |
| 32 at once | 0.1, and 470 refused | 27.0, 97% | 102.8, 78% |
| from 16; a slot more or less after each fetch, at 0.8 s | 0.9, and 13 refused | 26.9, 89% | 103.6, 83% |
| **from 3; a slot for each lead of four, at 1 s** | **2.1, 95%, none refused** | **29.9, 93%** | 91.6, 69% |

The first steering swung. Sampled every 0.4 s, its fetches in flight went from 13 to 40 and the line fell to 58%,
because the news of a change takes a second, in which 30 more fetches each move a slot. Its start at 16 also flooded
a slow line before any news came. Starting at 3 costs a fast line part of a run of five seconds.

The last row was measured a few minutes after the others, while the fetcher and the ledger were also changing, so
its gain at 50 Mbit/s may not all be its own. The sweep was `TestAuditorFillsTheLine` with other line speeds.

    go test -v -run Auditor ./internal/batch

Ten runs gave 29.3 to 30.9 blocks a second, with the line 97 to 100% full from the 3rd to the 11th second.

## Wrong turns

- The test first measured between the output of block 50 and of block 350. Output is in order and fetching runs up
  to 192 blocks ahead, so that stretch took in the drained end of the run, and once gave 55 blocks a second, which the
  line cannot carry. It now samples the socket at fixed times.
- It also began on a small state, whose blocks are half the size or less. It now uses the default ledger.

## What is left

On 5 Mbit/s a block costs 271 KB, against 184 KB on a line with room. Even one fetch at a time cost 357 KB there, so
the waste is below the throttle, in how one fetch behaves on a slow line.
