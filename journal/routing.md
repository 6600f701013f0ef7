# Finding the holders

**Decision.** Peers and warm clients have a table of all peers, as hints of 13 bytes each. A table is filled by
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
at first hand. A table comes from many sources, so one liar spoils little of it. [The protocol](../docs/protocol/routing.md)
has the rules.

## A bug on the way

Tables stuck at 98.8% full. A peer's table never holds the peer itself, so the source of a slice left itself out of its
reply. Since a copy replaces the slice, every refresh dropped the very peer that it had just asked. The asker now adds
whoever answered. `TestSybilClusterConverges` requires tables to be over 99.5% full.

## A crowd with liars

    cd experiments && go run ./crowd -peers 20000 -first-packet 3s -for 100s

20,000 whole peers start at one instant from 16 bootstrap peers, on `wan`. A fifth are dishonest, and a first packet takes up to 3 s each way. They have no
blocks, computing takes no time, and packets move every 20 ms. A run takes about 100 CPU-minutes and 25 GB. Tables are those of 200 honest peers.

| simulated time, s | seed 1, `755b188`: mean and least, % full | seed 2, `438c17c` | a peer has sent, KB | the busiest bootstrap peer, datagrams |
| --- | --- | --- | --- | --- |
| 10 | 0.8, 0 | 0.8, 0 | 26 | 34,600 |
| 40 | 23, 10 | 24, 9 | 301 | 73,100 |
| 60 | 69, 12 | 88, 12 | 647 | 79,400 |
| 80 | 97.2, 17 | 99.3, 90 | 1,029 | 81,500 |
| 100 | 99.4, 90 | 99.9, 90 | 1,307 | 82,400 |

The last two columns are of seed 2. By 40 s, peers know 99.9% of their nearest 24. At the end 0.3% of entries are false. A bootstrap peer
sends 3,500 datagrams a second at first, which would fill a one-core machine. Without slow first packets, only 2,000 peers were run: 99.6% after 20 s.

Smaller crowds showed what to change:

- **Slow first packets looked like overload**, so a member verified two strangers at a time. It now times only pings to peers that it has just heard. Lookups
  also gave up after 2 s; each path now goes at its own speed. At 2,000 peers, the first of these took 99% full from 60 s to 40.
- **Every newcomer asked seven bootstrap entries**, and one more in each round. With two, and one round in four, the busiest sent 8,400 datagrams in place
  of 13,100 at 2,000 peers. That costs 10 s.
- **The first large run had a table stuck at a fifth.** A copy was judged by how much the table grew. This one was probably full of a misrouter's inventions,
  so true contacts only replaced false ones. A copy is now judged by what is new in it.

A contact now takes 13 bytes in a table, since its bucket implies the first byte of its ID. That would make the 306 KB of a client at 20,000 peers 285; it was not measured again.

## Invented peers

A first copy of a slice was believed whole, and copies that disagreed were joined. So a misrouter's inventions entered honest tables, and were passed on from there.
`TestInventedPeersDoNotSpread` starts 300 peers, of which a sixth misroute. After 30 s, tables had 2.7 to 5.5 invented peers for 100 real ones, in four runs. After two minutes they had about 0.5.

- **Chosen: ping three of a copy's unknown peers, and need two answers** (`6bbdaab`). Four runs then had under 0.05. A list that is a fifth true still passes one time in ten,
  and one that adds under a quarter is not tried. Clients do not try their copies.
- **Chosen: a lookup narrows a home slice only as far as a peer has answered** (`23109f7`). Dozens of invented neighbours made a newcomer's home so small that the rest of them
  entered its table as far peers. Peers with such tables declined a bridge's items, probably since 48 hosts seemed nearer.
- **Letting two copies outvote a third** left 0.0 to 0.8 after two minutes. Asking again whenever a copy adds much left 0.5 to 1.2. Neither was kept, or committed.
- **Taking nothing from a lookup without a ping** kept tables clean too. But among 2,000 honest peers, tables were 62% full after 5 s in place of 91%, and the busiest bootstrap
  peer sent 14.0 MB in place of 7.9. It was not committed.

With both choices, that crowd is 90% full after 5 s. A peer has sent 178 KB in place of 169, and the bootstrap peer 8.6 MB. One run each. The crowd of 20,000 was not run again.

## The table of a client that ends with each trace

A client copied all 16 slices just after its first trace. A command ends at that moment, so each run asked peers for a table and threw it away. Now two slices come during
each fetch, and the rest only if the client is still running 100 ms later (`f0b949e`). In a test, 20 such runs know all of 200 peers. Waiting for the copies before ending
was not built, since it would delay every command. That left a gap, which the outside check found in 11 of 40 tries: a quick trace through one bootstrap peer ended
knowing no other. So a client that knows under 8 peers does wait, for a second at most (`94522fe`).

## Crowds

A far bucket kept its first 192 contacts and a `nearest` reply its first few, so 300 ground identities hid a key's honest holders. They also made a network of 60 look like 360.

The size is now a mean over buckets and over sixteenths that leaves out counts which chance cannot explain. A plain median was not built: with under one peer a bucket it is zero.
In the tests the size is exact from 0 to 20,000 peers, and within 30% with 20 crowds among 60. A short list prefers peers that stand apart, which a crowd spread over the
whole radius defeats. So buckets hold 1,024, and a search asks for the whole region.

## One measure of strain

A member had separate rules for a [crowded machine](small-machines.md#a-storm-of-pings), and six maps of peers. It now has one record for each peer, and one factor that stretches the pings and the patience.
On the test's overloaded network, traffic is 1.0 to 1.1 times that of calm in place of 1.5, and tables stay 99.4% full in place of 99.9. Pacing new flows to 40 a second has a cost:
300 peers that start together have tables 92% full after 5 s in place of 98.7%, and full after 10.
