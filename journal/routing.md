# Finding the holders

**Decision.** Peers and warm clients have a table of all peers, as hints of 14 bytes each. A table is filled by
copying slices of the space from other peers, and not by gossip.

## The problem

A trace by hash needs two lookups, for the locator and then the bundle. A client asks once in 20 s, so it seldom knows the
holders from before. Each hop of a lookup is a round trip, and round trips are most of a trace's wait.

## Method

The rivals are patches in [experiments/variants](../experiments/variants), against commit d90e4ff. Routing means little in
a small network, so these runs have 20,000 *static* peers on `wan`. Items are placed directly and peers' tables start
converged. Peers answer with the product's transport, routing and serving code, but do no upkeep. 20% are dishonest,
and in place of churn 2% are dead and still listed.

The 1,500 clients are the product's, and start from the root file. They send 200 requests a second for 60 s, over 400
blocks. The clock is simulated, so computing adds nothing to latency. Each cell has seeds 2 and 3, with one run of each:
about 8,100 warm requests and 360 first ones. No answer was wrong, and no stored transaction refused.

- **Kademlia.** Peers and clients have k-buckets of 20. A lookup asks 3 peers, and 3 more for each answer, and never waits
  for a slow one. The question is the probe itself, so no round trip is spent after the holders are found. A client
  adopts one peer's buckets after its first trace, in place of converging by itself.
- **Near peers.** Peers have full tables, and a client has none. It asks 3 of the nearest peers that it has met.
- **Full table.** A client copies the table after its first trace, and then asks the holders directly.

## Results

Calls, bytes sent to clients, and the CPU of the whole simulation are for each request.

|  | p50, ms | p99, ms | first p99 | calls | KB sent | CPU, ms | client state, KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Kademlia | 468 / 481 | 1,251 / 1,227 | 1,255 / 1,258 | 46 / 47 | 147 / 153 | 22 / 20 | 3.7 / 3.6 |
| near peers | 306 / 306 | 847 / 906 | 959 / 992 | 33 / 32 | 142 / 143 | 16 / 15 | 0.4 / 0.4 |
| **full table** | 208 / 208 | 694 / 763 | 928 / 991 | 31 / 31 | 180 / 180 | 18 / 18 | 308 / 305 |

| ms of a median trace, seed 2 | locator | finding the bundle's holders | reading it |
| --- | --- | --- | --- |
| Kademlia | 185 | 163 | 122 |
| near peers | 110 | 103 | 93 |
| **full table** | **58** | **55** | **96** |

A full table makes each lookup one round trip to the nearest holder, and 20,000 peers are then about as fast as
[200](bundle-shape.md#on-the-network). Near peers add a hop to each lookup: 100 ms at p50, and 150 at p99. Kademlia
takes about three times as long over each, and its p99 is at the limit of 1.25 s.

**The full table loses on bytes and state.** Its 280 KB are 38 KB a trace for these clients, which make 8 requests each,
and are wasted on one that makes a single request and saves nothing. Its state is just over the aim of 300 KB. Near
peers come close to the aim for p99 with almost no state. So the product keeps that path too: it asks two near peers
in every lookup, and that is how it copes with a stale table, or with a network too large for one.

Not measured: what peers spend on keeping either kind of table, which static peers do not; clients whose tables are
hours old; and a locator's reply that names the bundle's holders, which would save near peers one of their two hops.

## Why slices, and not gossip

The first plan was to gossip signed joins. It was dropped on this reasoning, and never built.

- A signature proves only a key, and keys are free. It does not show that anybody listens at the address. Only a
  ping does, and no peer can ping 20,000 others.
- A signed entry takes at least 102 bytes on IPv4, against 14 for a hint: 8 of ID, and the address. That is 2 MB for the
  table against 280 KB.
- A hint needs no proof. A call proves who answers it, and an item proves itself, so a false hint costs only time.

So each peer pings the slice of the space that it lives in, and other peers copy that slice from its members, who know it
at first hand. A table comes from many sources, so one liar spoils little of it. [The protocol](../docs/protocol/reading.md#finding-peers)
has the rules.

## A bug on the way

Tables stuck at 98.8% full. A peer's table never holds the peer itself, so the source of a slice left itself out of its
reply. Since a copy replaces the slice, every refresh dropped the very peer that it had just asked. The asker now adds
whoever answered. `TestCrowdConverges` requires tables to be over 99.5% full.
