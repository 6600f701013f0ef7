# Racing, hedging and striping

## The problem

A tenth of holders stall, drip or lie, and they advertise the best lines. Honest lines differ tenfold, and 0.3% of packets are lost.
The first simulation of the reference traffic put the slowest 1% at locator 154, holders 178, first byte 212 and transfer 278 ms, against
56, 54, 54 and 39 for the median. Three round trips to a far holder are a floor; the rest was recovery.

## What was built

All variants probe the likely holders at once, and read from the first to offer. They differ in what comes next.

| variant | rule | p50 | p95 | p99 | p99.9 | first p99 | bytes sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| race | the first holder has a second to itself | 216 | 711 | 1,218 | 1,617 | 1,549 | 0.87 |
| hedge | another takes over all that is left, once it would finish sooner | 203 | 486 | 686 | 963 | 905 | 1.02 |
| stripe | the same, or only the tail, split so that both finish together | 202 | 492 | 682 | 950 | 946 | 1 |
| stripe + parity | one XOR piece after each 24 | 196 | 476 | 638 | 908 | 876 | 1.05 |
| stripe + insurance | a second holder at once, if the first is over 80 ms away | 204 | 485 | 633 | 861 | 932 | 1.10 |
| **all three (the product)** | | **196** | **476** | **605** | **822** | **873** | 1.16 |

Milliseconds of simulated time, so CPU is free. One run each, of 9,482 warm requests, on commit `d1cb16a` with
`lab generate --seed 2 --peers 200 --blocks 400 --clients 2000 --rate 200 --duration 70s`: the reference workload scaled down, with its
liars and churn. Two runs of nearly the same code differed by 5 ms at p99. Storage is the same in all. `race-only.patch` and
`hedge-only.patch` in `experiments/variants` are the losers; "stripe" is that commit itself.

## What it shows

- Hedging on progress is nearly the whole gain over a race. One rule, "move work when that finishes sooner", covers stalls, drips and slow lines.
- I expected striping to cut the p99, and it does not: the usual prefix of 110 KB is gone in one flight before a second holder could start. It
  stays because it is eight lines, and moves 6 KB less than a full takeover in the median request, and 80 KB less in the slowest 1%.
- A quarter of transfers lose a packet, and recovery takes a round trip. Parity removes that for 5% more bytes.
- Insurance removes the wait for a stall to show, where that wait is long. It is skipped when the second holder has a queue, or the client's line is shared.
- Together they cost 16% more bytes for 11% off the p99. A peer sends about 1.2 Mbit/s to clients at this load, so that is cheap.

In the slowest 1% that is left, the three round trips are 519 of 677 ms. These are clients with no holder in their region.

## The pause after the first flight

In a later real run, many of the slowest 1% had a far holder and over 230 KB to read, and their transfer took about one more round trip.
230 KB is the first window. The rest is pulled as that arrives, so on a long path the line stands idle between the two, and the planner
did not know. It saw the pause only once it had begun, when a second holder would need a round trip too. So striping had looked useless because it
was never started in time. With the pause in its forecast (`662dae1`), a long read from afar is split between holders at the start.

| simulated, seed 621, 9,484 warm requests, one run each | p50 | p99 | p99.9 | transfer in the slowest 1% |
| --- | --- | --- | --- | --- |
| before | 202 | 578 | 697 | 142 |
| after | 201 | 546 | 666 | 103 |

Two first windows can then reach a client together, as they already could with insurance.

## A drip that kept its share

`experiments/variants/tail.patch` simulates only clients in `asia` and `south`, with liars and a toy chain, and logs each decision of a slow fetch. They are a
quarter of all clients, so their p96 is about the p99 of all. Most of the slowest had no near holder, but one kind was the planner's fault. A drip sends its first piece
at once, and 15 ms later that looked like 80 KB/s. So the drip kept the first few parts, and lost them a few at a time, for a round trip each.

| remote clients, mean of seeds 1 to 5, which were used for tuning | p96 | p99 | KB |
| --- | --- | --- | --- |
| before | 559 | 704 | 287 |
| the first piece does not count toward a speed | 549 | 657 | 288 |
| and a split must gain 15 ms over a whole takeover | 545 | 654 | 287 |
| and work moves for a sixteenth, not an eighth (with `irtt`, below) | 538 | 651 | 288 |

These three are the product (`b2a6747`). Beside them, nothing beyond noise came of insuring from 55 ms (7% more bytes), a margin of 10 ms, waiting 8 ms for a better
insurer, dropping the sixteenth, or taking a known round trip for an introduced holder (`irtt`).

| new seeds, simulated | `530e2b6` | after |
| --- | --- | --- |
| remote clients, mean of seeds 21 to 30: p96, p99 | 554, 673 | 526, 636; p96 is lower on all ten |
| the lab, seeds 101 to 105: warm p99 | 450, 564, 472, 447, 491 | 448, 534, 455, 455, 497 |
| the same: mean of the slowest 2%; KB a request | 504; 111 | 494; 116 |

The first row was run before two small changes were taken back ([overload.md](overload.md#what-a-healthy-network-pays)). The lab's workload is
`--peers 200 --blocks 200 --clients 800 --rate 200 --duration 36s` with `head_start`. There the gain is about 2%, which is less than two runs of one seed can differ by, for 4% more bytes.
It was not measured on real processes.

## What failed

Parity first made things worse: p50 240, p99 875, and 30% more bytes. A rebuilt piece had already been pulled again, so it stood last in the
flight, and its arrival marked everything before it as lost. The same fault was there for any reordered packet.

## A wrong guess

I ruled out having the locator's holder introduce the client to the bundle's holders, as breaking the limit on amplification.
It need not, and it was [built later](round-trips.md).
