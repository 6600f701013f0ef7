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
