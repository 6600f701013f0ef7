# How a bridge writes

**Decision.** One offer holds all that waits for a peer, across shards. The bridge sends a bundle once and peers pass it
on. A peer's receipts count once it has given an item back.

## The problem

A block is one bundle and about 55 locators, each in another shard, in 8 copies. Sent one by one, that is about 450 calls,
fsyncs and signatures a block, and 8 copies through one link. And a peer that signs and keeps nothing looks like the best.

## Measurements

The tests' network (`internal/bridge/network_test.go`) on a simulated clock and `wan`: 60 real peers, 400 blocks at
0.3 of full size, which are 7,288 items and 31 MB, through a bridge that sends 10 Mbit/s. One run each. The liars are 3 each of
`forget`, `stall`, `drip` and `junk`. Each variant was a one-line change: `fanOut` false in `lane.send`, or
`readsBack` always true.

| variant | liars | seconds | copies sent by the bridge | receipts | items with under 5 honest receipts |
| --- | --- | --- | --- | --- | --- |
| **as built** | none | **34.5** | **1.23** | 2,683 | 0 |
| no fan-out | none | 228.9 | 8.45 | 3,644 | 0 |
| **as built** | 12 | **51.7** | **1.71** | 2,627 | **0** |
| no spot checks | 12 | 53.7 | 1.79 | 2,928 | 804 |

So a receipt covers 22 items on average, and spot checks cost no time. Drippers pass them, since the part that is read is
small. They do hold the data, and are dropped as sources once other peers complain.

At the tip, with 150 peers of which 30 lie, full-sized blocks every second and the same link, 40 blocks were each stored
1.6 to 6.5 s after they became final.

In real time, 1,000 full-sized blocks on 100 peers in one process, 20 of them liars, took 22 s while other work kept the
32 cores oversubscribed. A run of 33 s just before used 214 CPU-seconds: verifying items 22%, repair's planning and audits
28%, the store 7%, and the bridge's own placing under 1%. A load is bound by the eight replays of each block.

## What went wrong

- **The first real-time load crawled at 1.3 MB/s**, though every test on the simulated clock passed. Peers that shared the
  bridge's link each reported their share as its speed, and the transport's estimate fell to its floor. That was fixed in
  the transport (`eecb4dd`).
- **Then the bridge's socket sent 65 MB for 32 MB of replies**, and its own link dropped a third of the packets. The
  transport now backs off under loss (`411e6d7`), which took "copies sent" from 1.94 to 1.23.
- **Fan-out undid itself under load.** A peer gave a source 1 s, and one complaint ruled that source out for 30 s. On a busy
  machine the bridge had sent 746 MB when 689 of 1,000 blocks were stored. Sources now get 3 s, complaints are a debt that
  time pays off, and a lot with no good source gets a second seed before it is sent to all. A whole load then sent 316 to
  363 MB, though the transport had changed in between too.

## Choices that were reasoned, not measured

- **Batches by peer, not by shard.** A bridge with 2,000 blocks has under two locators for each of 65,536 shards, but 44 for
  each of 20,000 peers. So few are sent directly: fetching them from eight sources would be eight calls in place of one.
- **Doubted receipts count in the end.** Otherwise a network in which every peer refuses reads could never finish a load,
  though each block has the five receipts that the promise asks for.
- **A restart offers unsettled blocks again**, and does not count their saved receipts. A peer that has the item answers
  without fetching it, and one that has died meanwhile is not counted.
