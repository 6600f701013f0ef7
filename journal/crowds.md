# A crowd that comes all at once

**Decision.** A holder measures the whole crowd from its probes and names enough caches at once. Caches fetch only
the parts that the crowd wants, and go before clients while they do.

## The problem

With half of all traffic on one transaction, its p99 was 1.87 s against an aim of 1 s, all of it from the first seconds. I took that
for a small miss. But that run had 200 requests a second on the hot transaction, and the design load has 1,000. A smaller simulation
that could go so high showed waits of 7 s, which is past the floor of 3 s. A large transaction did the same at 250 a second.

Three things were slow:

- The ring of caches doubled twice a second from 8, and such a crowd needs about 90.
- A cache's read waited among clients' reads, and was turned away like them. If it took 4 s, that peer did not try again for 30.
- A cache fetched the whole bundle, which is twice what the crowd wanted on average.

## Steps

250 simulated peers on `wan`, 7 holders, no liars, and clients with full tables that read the first half of one bundle. *Late* is the
number of fetches that took over 850 ms, in seconds' worth of the crowd. `experiments/variants/crowd.patch` has the measurement.

| change, each on top of the last | 150 KB, 250/s | 150 KB, 1,000/s | 400 KB, 250/s | worst p99 of a second |
| --- | --- | --- | --- | --- |
| none (three seeds) | 0.55 to 0.85 | 5.5 to 5.8 | 6.0 to 7.7 | 9.4 s |
| ring sized from the probes; clients shed at 120 ms of queue and caches at 400; no long pause after a timeout (two seeds) | 0.32, 0.36 | 0.96, 1.11 | 2.7, 2.8 | 4.4 s |
| **caches fetch only the parts asked for** (one seed, `4bdc92b`) | **0.10** | **0.49** | **1.20** | **2.7 s** |

The second row changed three things together. I expected that admitting fewer caches at a time would make each generation finish sooner,
and the whole go faster. It did not:

| queue at which caches, clients are shed | 150 KB, 250/s | 150 KB, 1,000/s | 400 KB, 250/s |
| --- | --- | --- | --- |
| **400, 120 ms** | 0.10 | 0.49 | 1.20 |
| 200, 60 ms | 0.16 | 0.50 | 1.23 |
| 200, 120 ms | 0.15 | 0.63 | 1.64 |
| 120, 120 ms | 0.14 | 1.59 | 2.46 |

What matters is that caches go first. A cache that is turned away waits for a retry, and a holder's link then goes to a client, who serves nobody.

## What that measurement hid

The lab's own hot workload (300 simulated peers, 250 requests a second on the transaction for 25 s, liars, seed 611) did not gain at all: its p99
went from 1,065 to 1,087 ms. The slow requests were of two kinds that my small simulation, with its full tables and no liars, could not have.

- **A new client that met a cache first.** Bootstrap peers are asked by every new client, so they become caches. Their offer names no holders, so
  the client had one source, the busiest in the network, and stayed with it for up to 3 s. It now asks that peer for the others.
- **A round held open by a silent peer.** All holders said "busy", and the client waited out 800 ms for a dead one before it asked again.

With both mended the p99 was 847 ms, and that of all first requests fell from 1,477 to 969.

On 500 real processes with tight disks, three new seeds gave 1.60, 0.59 and 0.59 s. The first of them had given 1.99 s just before `017e511`, with an honest
holder at 61 MB resident. That commit keeps at most 6 MiB of replies to clients, and the worst honest peers then took 53, 47 and 48 MB. But on the third seed a misrouter, which
serves as any peer does, took 80 MB while it held the hot item. So the cap is not the whole story. My guess, not tested, is the replies that are built before the sender turns them away.

## What it costs

Anyone can mark a read as a cache's. That gets it the 400 ms of queue that every read had before, and no more. Forged probes can widen
the ring, and make a peer fetch four items a second, but only items that exist, verified, into 6 MiB.

## The guess, tested

    go test ./internal/serve -run '^$' -bench Crowd -benchtime 1x

That is one holder in its own process, with a disk that takes 2 ms, and 400 clients on slow lines that each ask twice a second. Peak resident MB, two runs each:

| record | before, one block | before, 400 blocks | `3602346`, one block | `3602346`, 400 blocks |
| --- | --- | --- | --- | --- |
| 400 KB | 66, 43 | 124, 127 | 23, 23 | 28, 28 |
| 1.5 MB | 246, 226 | 403, 379 | 26, 27 | 34, 36 |
| 4 MB | 837, 1,019 | 1,048, 960 | 38, 31 | 48, 48 (55 in an earlier run) |

Nothing bounded the memory. Up to 256 handlers each read the record before the first had cached it, and each built a reply for the sender to turn away. Now three bundles are read
at once, the cache is looked at again after the wait, and a reply claims its memory before it is built. A record over 2 MiB is cached too, if it is the only one from the disk.

Heap profiles of seed 923's tight disks showed a second cause. A peer that hands a shard over audits eight holders at once, and each kept a replay open while its parts arrived:
30% of the live heap in the 20 largest profiles. An audit now gathers its parts, and is checked in one of two turns. So it notices a wrong part only once the last has come.

The 80 MB itself was **not reproduced**: on ten threads that run was overloaded, and peaked at 52. A hot run of 120 peers peaked at 49 MB before and 50 after, with a median of 38 and 37.
In its profiles the lab's dripping peers held a sixth of the heap, in packets that their timers kept after the call had ended. That is mended too, and was not measured.

A reply is still a copy of its record. With items near the limit of 15 MiB, three records and a reply would pass 60 MB. Sending pieces straight from a shared record would mend that, and was not built.

## Caches that finish one by one

A log of every fill (`experiments/variants/tail.patch`, 400 KB at 250 a second) showed most of them taking 1 to 2.5 s. They shared each holder's link with
clients and with each other, went to the back of the queue at each pull, and were hedged and insured, as clients' reads were, just when no byte was to spare.

Since `b2a6747`, a fetch that fills a cache or meets three busy peers hedges 200 ms later and is not insured. A reply to a cache goes ahead, and keeps its place when it is pulled.
The figure below is the 187th slowest request, which would be the p99 of the lab's hot run of 90 s if all later ones were quick.

| mean of seeds 1 to 8, used for tuning | ms |
| --- | --- |
| before | 1,918 |
| late hedges, and caches 300 ms ahead but ranked again at each pull | 1,391 |
| **the same, but they keep their place** | **1,244** |
| the second row, with clients shed at 40 ms | 1,314 |
| with caches' probes not counted as demand | 1,412 |
| with a cache for each 8 or 20 Mbit/s; with three named in an answer | 1,322, 1,362; 1,327 |

Only the third row was kept. Shedding at 40 ms gained a little, and was [suspected in an overload](overload.md#what-a-healthy-network-pays). On two to four seeds, nothing came of a filling cache
that answers "busy", quicker rounds, rounds that do not widen, or filling after three requests.

| new seeds, simulated | `530e2b6` | `b2a6747` |
| --- | --- | --- |
| the same test, seeds 31 to 36 | 1,553, 1,924, 2,224, 2,639, 2,575, 2,229 | 989, 1,039, 2,271, 1,289, 1,660, 1,598 |
| the lab, a reply of 130 KB (seed 212) | 300 | 294 |
| 220 to 250 KB (211, 214, 216) | 924, 1,270, 800 | 789, 718, 864 |
| 360 KB (213) | 1,638 | 1,049 |
| 660 KB (215) | 3,703 | 2,222 |

The lab's runs are `--variant hot --peers 250 --blocks 50 --block-scale 1.5 --clients 1200 --rate 500 --duration 36s` with `head_start`. They were cut after 3 s of the crowd, with
the hot transaction moved to the end of its block and a third of the other requests kept. Three more, of 150 to 300 KB with 3,000 mostly new clients and shedding at 40 ms, gained nothing: 495, 769 and 679 against 411, 767 and 688.

**The aim of 1 s is still missed from about 350 KB.** Seed 921 was not run again on real processes. `BenchmarkCrowd` peaks at 26 to 48 MB, as before. Anyone can mark a read as a cache's, and so go ahead
while the item is being spread. A cache that served parts as they came might save a generation's wait, and was not built.
