# Where contract code is kept

**Decision.** A peer keeps each contract that its blocks use once, packed with Zstandard, and sends it
with the bundle unless the client has it.

## The problem

The blocks of the ledger load 123 KB of code each on average, nearly as much as their proofs, and mostly
the same code.

## Storage

    cd experiments && go run ./witness

The peer holds every 14th of the first 100,800 blocks of seed 1: 7,200 blocks, with 1,022 MB of tape.

| code | raw MB | packed MB | all that the peer stores, over `witness_bytes` |
| --- | --- | --- | --- |
| inlined in each bundle | 888 | 412 | 1.72 |
| **once a peer** (1,637 contracts) | **4.8** | **2.3** | **1.317** |
| once in the network | about 0 | about 0 | 1.314 |

Only the middle row was put in a real store; the others change its 2.3 MB. Inlining misses the limit of
1.5 even when packed. Zstandard's strongest level saved nothing over its default.

The ledger flatters the middle row, since its contracts are few and many share their code. A chain with
fifty times as much distinct code on a peer would add 113 MB to it.

## Lookups and load

With code under keys of its own, a trace depends on more replica sets. It learns which code it needs
only as it replays, unless the bundle lists the hashes.

| contracts needed | mean | p50 | p99 | max |
| --- | --- | --- | --- | --- |
| by one trace | 17.5 | 16 | 49 | 223 |
| by its whole block | 28.7 | 28 | 63 | 232 |

At 2,000 traces a second, from clients with no code, the popular keys would be asked for this often:

| key, by rank | share of traces | packed KB | requests/s | Mbit/s for each of 8 holders |
| --- | --- | --- | --- | --- |
| 1 | 95% | 1.5 | 1,897 | 2.8 |
| 3 | 94% | 2.4 | 1,871 | 4.5 |
| 5 | 93% | 3.0 | 1,865 | 5.7 |
| 10 | 36% | 0.1 | 719 | 0.04 |
| 30 | 9% | 1.0 | 178 | 0.2 |

That is over half of the slowest peers' uplink, all the time. Worse, the 8 hosts of any one of the top
five keys could deny over nine traces in ten. With code on each peer no such key exists, and a block can
be replayed while any one of its holders lives. That is worth 2.3 MB.

## Bytes for a trace

Code is 35 KB of a trace's 123 KB, and unpacking and hashing it takes 0.25 ms. A small cache removes most
of it:

| the client has | its size, packed | mean KB of code sent | p99 |
| --- | --- | --- | --- |
| none | | 34.6 | 107 |
| the 16 most used | 40 KB | 17.4 | 71 |
| the 64 most used | 145 KB | 9.1 | 38 |
| the 256 most used | 448 KB | 4.8 | 22 |

The ranks come from the same sample, so these are the best that a cache of each size can do.

## On the network

[bundle-shape.md](bundle-shape.md#on-the-network) gives the workload and the method. Cells have seeds 2 and 3.

|  | p50, ms | p99, ms | first p99 | calls | KB sent | KB stored | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **once a peer** | 205 / 219 | 671 / 719 | 970 / 885 | 36 / 37 | 142 / 150 | 242 / 255 | 19 / 22 |
| inlined | 209 / 224 | 690 / 717 | 946 / 926 | 37 / 37 | 164 / 170 | 285 / 303 | 19 / 23 |
| under its own hash | 295 / 319 | 938 / 931 | 1,448 / 1,355 | 179 / 182 | 278 / 284 | 248 / 263 | 45 / 45 |

**Inlining** costs almost no time. It sends 14% more, as a client's cache is of no use, and stores 18% more. Both gaps
are at their smallest here: a client makes 7 requests, and a peer holds about 20 blocks and so shares little code. At
7,200 blocks the gap in storage is 31%.

**Code under its own hash** adds about 95 ms at p50, 240 ms at p99, and five times the calls. The variant is built to do
well: a part lists its contracts' hashes, and the client looks up at once all that its 2 MB cache lacks. Each lookup is
the product's, which races all likely holders, so a thriftier one would send less and wait longer. It saves no storage
here, because peers still keep the code that they need to verify their bundles.

### The flood

This ran once, with seed 2, on 5,000 [static peers](routing.md#method) with 200 blocks. 300 clients with no code cache send
100 requests a second for 15 s, and the 851 warm ones of the last 10 s are timed. The *crowd* imitates the rest of the
peak. It is 2,000 more clients that make only the lookups for the five hottest contracts, as often as 2,000 traces a
second would.

| code | crowd | demand caches | p50, ms | p95 | p99 | refused, of 1,547 | busiest peer, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **once a peer** | has no key to ask for | on | **224** | **496** | **730** | 0 | 5.5 |
| under its own hash | no | on | 442 | 979 | 1,243 | 0 | 4.2 |
| the same | yes | on | 470 | 995 | 1,362 | 0 | 39 |
| the same | yes | off | 2,584 | 7,983 | refused | 44 | 53 |

With caches off, five keys slow nearly every trace, and 3% are refused at the 10 s deadline. Racing makes it worse than
the estimate under "Lookups and load", since every holder answers every lookup. The product's demand caches absorb nearly
all of it, so the flood alone would not have ruled this design out. The extra lookups do, even on an idle network.

No row carries the crowd's bundles. A crowd that kept its code would ask for each key only once.
