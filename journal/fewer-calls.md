# Fewer calls for a trace

**Decision.** A client asks two holders, not three, after a run of searches with no failure. The root file's far peers no longer widen a first search. [The musts for processor time](../docs/performance.md#processor-time-and-memory) stay missed.

## The problem

No function of a peer is large, so its cost follows the packets that wake it. These were counted at the peers of `readpath`, with 500 peers.

| | what peers receive |
| --- | --- |
| a warm trace | 3.2 reads of the locator, 3.6 passes, 1 knock, 2 probes, 1.6 reads of the bundle, 2 dones and 0.4 pulls. They send about 5 trains |
| a first request | 16 reads that ask the root file's peers the way, 9 more of the locator, 8 of the bundle, and 16 calls for the table |

Of the 13 ms that a first request took 100 real peers, 2.1 were directions, 1.6 key agreements and 1.2 the collector.

## What each change gains by itself

| change | gain |
| --- | --- |
| a root peer whose round trip was a guess does not widen the search when it is late | a first request makes 41 calls for 47. Its p99 went from 412 to 426, from 448 to 463, from 554 to 549 with a fifth dead, and from 631 to 555 among `sly` liars |
| two holders while none fails | a client that has made 20 to 100 traces asks 6.7 peers for 8.7, and wakes them 13% less. Its wait went from 115 / 249 to 118 / 251, and with a fifth dead from 125 / 315 to 125 / 329 |
| a shortlist's walk in pooled memory, and a region from 32 peers before 128 | not timed apart. With the first row, directions fell from 2.1 to 1.7 ms |
| a packet's wait in the socket is read once, not four times | 1% of a gateway's profile; not timed apart |
| all four, by `gatewaycpu` on one devnet | the gateway from 2,504 to 2,382 µs, and its peers from 1,047 to 833 |

After an hour among 20,000 peers, the p99 is 230 to 255 where it was 213 to 234. The narrower search is the likely cause, though other changes lie between those runs.

**A wrong guess.** The locator's nine reads looked like guides' shortlists that differ. Asking only the best of each later list saved 0.1. They came from root peers that are taken to be 40 ms away, so that each far one counted as a failure.

## What lost

The p99s are of 2,000 modelled peers, one run each. `experiments/readpath/width.patch` has the switches for the last rows. Both patches apply near `59a020d7`.

| clients that make nine traces | wakings | plain | a fifth dead | `sly` |
| --- | --- | --- | --- | --- |
| three holders | 19.3 | 275 | 369 | 411 |
| two for a locator | 17.5 | 277 | 393 | 403 |
| two for a bundle, and one standby | 16.9 | 279 | 403 | 461 |
| both | 15.2 | 281 | 421 | 446 |
| two for both from the start, but three for a while after a failure | 16.8 | 279 | 391 | 432 |

So a client starts at three, and earns two. One that makes only a few traces, as in `experiments/rest`, gains nothing.

`fewer-firsts.patch` asks 12 of the root file's peers, which saves 4 calls and adds 12 to 110 ms at the p99. It also mends a short copy of the table with one more source, not two. That saves 1 call, but a lone call to a staller is not raced.

## What stands in the way

- **A gateway** spends 54% on verifying and replaying, and nothing else has over 4%. The must needs half of the rest to go.
- **A first request** still meets 30 strangers, each for a waking and a key agreement. That alone is about 5 ms.
- **Memory** was not changed. On 100 machines a load took the worst peer to 62 MB, and an overload after a partition to 68. In heap profiles of a smaller such overload, no holder had a tenth of the 13 MB that was live.

## Not taken again

At `89e43bb9`, with the fifth release's figures in brackets: a load of 1,000 blocks on 20 peers took 81 to 83 CPU-seconds (66 to 90). A peer that had settled for 7 minutes took 0.15 to 0.21% of a core (0.15 to 0.18), and sent 12 to 13 kbit/s (12 to 14).
