# How many blocks an auditor fetches at once

**Decision.** A range of blocks steers its own parallelism, from 3 to 64, so that half of its fetches take over
a second (`internal/batch/throttle.go`). Below that, all of a client's fetches [take turns on its line](#taking-turns).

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

## Taking turns

**The problem.** `TestAuditorFillsTheLine` failed in CI with the line 88% full. "Ten runs" had been too few: of 96, four were under 90%.
I guessed that the slots were swinging again. A log of every quarter second showed them steady near 45, and the line empty for a second with 35 of them free.

About 12 fetches fill this line. The other 33 only shared it, kept its queue overflowing, and held every window near its least. A block of 0.6 to 1.2 MB
then took 7 s. Output is in order, and 192 blocks of look-ahead are 6 s of the line, so the batch stood still. A slightly larger block would have
run out of time. The same cause made requests that came faster than the line, through JSON-RPC or Go, nearly all time out together.

**Fewer slots lost.** `experiments/auditor/signals.patch` has three other tests of "slow". Cells are blocks a second and the slowest fetch, one run each:

| a fetch also counts as slow if | 50 Mbit/s | 20 Mbit/s | 50, with round trips of 300 ms |
| --- | --- | --- | --- |
| nothing else | 30.2, 4.4 s | 12.8, 3.6 s | 18.1, 2.4 s |
| it took over 0.5 s | 29.4, 2.4 s | 5.6, 1.4 s | 4.4, 2.1 s |
| the first window is 48 pieces or fewer | 31.0, 2.8 s | 5.8, 1.6 s | 15.4, 2.2 s |
| the backlog is over 35 ms | 29.8, 1.8 s | 10.4, 2.1 s | 12.8, 1.9 s |

All three lose for one reason, which also explains the waste that had been seen on 5 Mbit/s: with under 8 transfers a fetch did not count as bulk, so it hedged
and insured, and a block cost 210 to 430 KB for 182. They would also have helped batches only.

**A queue for the line won** (`internal/fetch/line.go`). Fetches probe at once, but ask for parts in turn, while the bytes on their way fit a room that follows
losses. A fetch is bulk if any has lately waited. The look-ahead is now 256 blocks, as slack. Seed 61 was not used in tuning; each cell is three runs, in simulated time.

    cd experiments && go run ./auditor -seed 61 -line 20 -rate 30

| | blocks/s at `a300edb` | after | slowest fetch, s | after |
| --- | --- | --- | --- | --- |
| 50 Mbit/s | 31.7, 32.0, 31.2 | 32.0, 32.2, 32.3 | 3.6 to 6.2 | 3.1 to 3.4 |
| `wan` | 32.1, 31.7, 32.0 | 32.6, 33.6, 33.2 | 4.4 to 6.0 | 2.0 to 2.4 |
| 200 Mbit/s | 103, 92, 103 | 101, 102, 103 | 1.2 to 1.4 | 0.8 to 1.1 |
| 20 Mbit/s | 12.7, 12.8, 12.5 | 13.2, 13.3, 13.1 | 3.1 to 4.3 | 2.6 to 3.2 |
| 5 Mbit/s | 2.3, 2.2, 2.1 | 2.7, 2.7, 2.4 | 3.7 to 4.5 | 3.7 to 4.8 |
| round trips of 300 ms | 21.9, 21.2, 18.0 | 21.7, 20.6, 22.5 | 2.6 to 3.4 | 1.7 to 3.4 |
| 5 of 24 peers lose 12% | 28.8, 25.9, 28.4 | 31.8, 32.0, 31.8 | 5.7 to 7.0 | 3.1 to 3.6 |
| a queue of only 20 ms | 29.2, 28.9, 26.9 | **27.3, 27.1, 27.7** | 6.6 to 7.4 | 2.7 to 3.3 |
| all peers lose 12% | 5.9, 11.1, 4.7 | **4.6, 4.1, 4.0** | 4.0 to 7.1 | 4.3 to 5.2 |
| 30 requests a second on 20 Mbit/s | 6.0, 5.2, 6.4 | 12.9, 12.5, 12.9 | 292 to 321 of 450 refused | 134 to 143 |
| 450 requests within a second | 10.5, 23.6, 22.8 | 26.6, 26.4, 26.7 | 193 to 336 refused | 159 to 162 |

The first form cut the room on losses alone, and got 2.7 blocks a second where all peers were lossy. A cut now also needs a standing queue.
It also booked for locators. A review found that one peer which offered 400 KB for each of 16 unknown hashes, and stalled, held a stored block back for 7 s.
Only blocks known to exist now book.

The test, unchanged, then passed 90 runs of 90, with the line 97% full at worst. Where no line is the limit nothing changed: `trace 1..1500` from a devnet of 16 real
peers on loopback, timed alternately, gave 432, 473 and 434 blocks a second before, and 437, 412 and 472 at `e1d88ca`, with the same output.

## What is left

A line with a very short queue, or with heavy random loss, is slower than when everything ran at once. On round trips of 300 ms a batch fills about 70% of the line.
