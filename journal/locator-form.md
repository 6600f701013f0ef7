# The form of a locator

**Decision.** A locator is a full proof: an index, a path to the transaction root, and the header's
summary, with the block's history stub beside it.

## The problem

A client has only a hash, so every transaction needs an entry under that hash. A peer with 7,200 blocks
also holds about 395,000 locators, each from another block, and they are a fifth of its disk. The limit
for all that it stores is 1.5 times `witness_bytes`, and the aim 1.25.

    cd experiments && go run ./witness

This puts 7,200 blocks of seed 1, and as many blocks' locators, in a real store:

| on the peer's disk | MB | over `witness_bytes` |
| --- | --- | --- |
| tape | 1,022.4 | 0.995 |
| transactions | 38.7 | 0.038 |
| heads | 27.4 | 0.027 |
| code, packed | 2.3 | 0.002 |
| bundles' stubs, blob hashes, frames and indexes | 10.5 | 0.010 |
| 395,487 locators of 634 bytes | 251.0 | 0.244 |
| **everything** | **1,352.4** | **1.317** |

The limit is met, and **the aim is not**. Half of a locator is its stub: the header's hash, and nine
levels of history.

## Forms

Bytes are means for a transaction, with the key and position but without the store's checksums and
index. Only the chosen row was stored; the other ratios are computed from it, for a chain of 18 million
blocks.

| form | bytes | ratio | what it costs |
| --- | --- | --- | --- |
| whole header, path and stub | 672 | 1.345 | |
| **summary, path and stub** | **596** | **1.317** | the header must hash its other fields apart |
| the same, without the stub's header hash | 564 | 1.305 | the store would have to know the chain, to derive it |
| a stub of 7 levels | 532 | 1.296 | 4.5 MB more history for each peer to fetch and keep |
| a stub of 6 levels | 500 | 1.288 | 9 MB |
| a stub of 5 levels | 468 | 1.285 | 18 MB |
| a stub of 4 levels | 436 | 1.290 | 36 MB |
| a bare hint: key, block and index | 38 | 1.105 | it proves nothing |
| a hint under 8 bytes of the key | 14 | 1.096 | the same, and it cannot be listed for repair |

**Hints** are the only form that reaches the aim, and a client could live with them: the bundle's head
shows whether the hash is there. Peers cannot. To admit or repair a hint without trust, a peer must fetch
that block's head from other holders: 6,353 bytes on average, and a lookup for each, in place of 596 bytes
in a batch. That is 2.5 GB to fill one peer with 15 MB of hints, nearly twice all that it stores now, and
25 µs of hashing for each in place of 1.6. Unchecked hints would let anyone fill disks and poison keys. A
client sent to a block that it cannot reach could not tell whether it had been lied to.

**Shorter stubs** save 2.4% at best. Each peer would fetch 18 MB of history on joining, which is half of
the memory that it aims to use, or else a further file to check and repair. That was judged not worth it.

Two small savings were kept. A block hash's locator has no data, since history proves all of it. The
block's number and the transaction root are not in a locator, since they follow from the rest.

## Making room elsewhere

The aim is 69 MB away: 172 bytes of each locator, or 6.3% of the bundles' data. These are means over 184 bundles, from
`go run ./witness -blocks 1800`:

| a bundle's data | KB | ratio, computed |
| --- | --- | --- |
| **as it is** | **154.5** | **1.317** |
| Zstandard, at 0.5 ms for each write and 28 µs for each read | 151.9 | 1.299 |
| Zstandard at its best, knowing the peer's 8 blocks before, 2,500 apart | 145.1 | 1.252 |

The last comes close, probably because the cold neighbours of popular keys stay the same for a long time. But each read would need
eight other bundles, of other shards, and dropping or damaging one would cost the rest.

On paper a sum of small savings also comes close: stubs of 5 levels (33 MB), no header hash in a stub (13), no
transaction hashes in a stored head (13), and thinner frames (about 10). It needs a second history to fetch and repair,
and a store that knows the chain's hashes and works them out on every read. None of it was built, for 5% of a disk.

## Hints on the network

[bundle-shape.md](bundle-shape.md#on-the-network) gives the workload and the method. Cells have seeds 2 and 3.

In the variant, a client gets only a block and an index. It follows every distinct hint at once, drops a bundle whose head
lacks the hash, and bans those who named it. It ignores a hint past its checkpoint. Only the reading is built: peers
still keep proved locators and strip them as they answer. So the storage of hints is the computed figure above, and
their cost to repair is not counted here.

|  | p50, ms | p99, ms | first p99 | calls | KB sent | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| **proofs** | 205 / 219 | 671 / 719 | 970 / 885 | 36 / 37 | 142 / 150 | 19 / 22 |
| hints | 202 / 215 | 684 / 711 | 917 / 1,081 | 41 / 43 | 157 / 166 | 22 / 25 |

There a thirtieth of the peers send junk. In one more run of each, a fifth did, and nobody was dishonest in any other
way. It had seed 2, 200 blocks, and 700 clients that sent 120 requests a second for 48 s: 3,809 warm and 172 first.

|  | p50, ms | p99, ms | first p99 | calls | KB sent | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| **proofs** | 215 | 757 | 953 | 31 | 137 | 17 |
| hints | 215 | 722 | 1,136 | 53 | 248 | 24 |

Both forms take three round trips, and their latencies cannot be told apart. A false hint costs no round trip, since the
true one is followed beside it. It costs bytes: the client starts on a wrong bundle before its head shows the lie. So a
reply of a few bytes from a liar draws a transfer from honest peers, and hints send 10% more in all, or 82% more among
many liars. A proof stops the lie in the datagram that carries it.
