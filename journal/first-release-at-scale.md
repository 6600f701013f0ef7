# The first release on many machines

This was the scale page of `b6ef0fa`. [Today's](../docs/scale.md) replaces it.

The most peers in a whole run were 5,400 on 270 machines, with a quarter of the data for each (run L). The largest with the full data and load for each machine had
2,000 peers on 100 (run Q). In both, a tenth of the machines were destroyed and the rest partitioned. No answer was wrong, no block was lost, and nothing was refused outside the partition.

## Figures

![Five figures by number of peers](../docs/images/scale.svg)

Every run has `wan` and 20% dishonest peers. Churn is 15% an hour, but 100% in G. G is the median of three runs, and the rest were made once.

| run, commit | kind | peers | machines | blocks | requests/s | warm p50 / p99, ms | upkeep, kbit/s a peer | memory, median / most, MB | backfill, blocks/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P, `b24bdb2` | measured | 100 | 50 of 1 core | 64,000 | 40 | 200 / 499 | 656 | 45 / 50 | 244 |
| I, `e77c528` | measured | 400 | 20 of 1 core | 40,000 | 40 | 260 / 746 | 1,166 | 46 / 56 | 76 |
| G, `b24bdb2` | measured | 500 | 1 of 32 threads | 10,000 | 500 | 203 / 527 | 269 | 32 / 44 | |
| E, `b803efa` | simulated | 1,000 | | 500 | 400 | 197 / 526 | | | |
| Q, `b24bdb2` | measured | 2,000 | 100 of 1 core | 200,000 | 200 | 212 / 595 | 477 | 41 / 48 | 345 |
| M, `41f76eb` | measured | 3,000 | 150 of 1 core | 45,000 | 300 | 220 / 590 | 281 | 35 / 47 | 301 |
| L, `b083fb2` | measured | 5,400 | 270 of 1 core | 145,800 | 540 | 232 / 638 | 424 | 39 / 60 | 382 |
| F, `b803efa` | simulated | 20,000 | | 500 | 400 | 202 / 539 | | | |

Where a run had a partition, the p99 here is that of the worst 10 s before it; [below](#real-faults) is the whole run's. Upkeep includes the repair after the faults.
Requests a second are what was offered, not a limit. **A backfill runs at `lan` speed**, so it measures processors and disks, and not volunteers' uplinks.

The machines are virtual (4 GiB, MTU 1,500), and joined by tunnels that use the same core. Their speeds differ by up to a factor of two, and with 20 peers on each the lab
reported them as overloaded, so those latencies include waits for a processor. Past 256 machines the tunnels delay first packets.
The reports are in [experiments/scale/results](../experiments/scale/results), beside those of [older runs](small-machines.md).

E, F and G are the runs in [first-release.md](first-release.md). In E and F computing takes no time and peers are nearly empty, and F's tables and disks
[start full](stock-dht.md). `devnet --peers 1000 --blocks 50` is ready in 29 s on 16 threads, with peers of 23 MB in the median and 41 at most (`3568db7`).

## Real faults

A tenth of the machines were destroyed during the traffic. Later, 30% were cut off from the rest.

| | Q: 100 machines | M: 150 | L: 270 |
| --- | --- | --- | --- |
| traffic; the destruction at; the partition | 360 s; 135 s; 229 to 260 s | 120 s; 52 s; 82 to 104 s | 90 s; 40 s; 63 to 80 s |
| answers checked, wrong | 67,242, 0 | 33,368, 0 | 44,964, 0 |
| blocks stored, lost; fewest honest copies | 200,000, 0; 5 | 45,000, 0; 5 | 145,800, 0; 5 |
| invalid responses, all detected | 8,872 | 4,137 | 6,128 |
| warm p99 of the whole run, with the partition | 690 ms | 1,232 ms | 1,612 ms |
| warm p99 in the 30 s after the destruction | 579 ms | 538 ms | 1,376 ms, 7 s of them partitioned |
| first request, p99 | 810 ms | 958 ms | 963 ms |
| stored transactions refused, all in the partition | 97 | 130 | 129 |
| back to 8 copies, median and longest | 88 s, 285 s | 47 s, 113 s | 59 s, 130 s |
| watched blocks still short of 8 at the sweep | 21 of 191 | 0 of 121 | 7 of 136 |

The sweep came 295 s after the destruction in Q, and about 130 s after it in M and L. No honest peer was banned. A destroyed machine's requests in its last 20 s or so are not in the record.

## The attempt at full size

It had 20,000 peers on 1,000 machines, at `530e2b6`. The computer that directed it went down a few minutes into the traffic, and the machines' records were lost.
So **no answer was checked and no copy was counted**, and these figures are from progress lines alone:

| | seen | aim |
| --- | --- | --- |
| tables full | after 130 to 150 s | a minute or two |
| backfill of 2 million blocks | about **27 minutes**; 99 of the 100 machines that were looked at had then finished | 15 |
| the first 130 s of traffic, on those 100 | about 26,000 requests, none refused | |

Machines stored at half the rate of the smaller runs, and the cause [is not known](small-machines.md#the-attempt-on-1000-machines).

## Churn at real weight

Two runs had 100 peers of about 1.1 GB on 50 machines, on different seeds. Three hosts left and three joined in the 12 minutes of each. Misses of the aim are in bold.

| | must | aim | P, `b24bdb2` | O, `96cc2d0` |
| --- | --- | --- | --- | --- |
| from a death to 8 copies, median and longest | 10 min | 3 min | 76 s, 178 s | 120 s, **316 s** |
| clients' p99; in the worst 10 s | 1.25 s | 850 ms | 499 ms; 608 ms | 521 ms; 574 ms |
| upkeep, Mbit/s a peer; in proportion for 1 GB | 1 | 0.6 | **0.66**; 0.58 | **0.63**; 0.56 |
| one copy, over `witness_bytes` | 1.5 | 1.25 | **1.32** | **1.32** |
| most memory | 60 MB | 35 MB | **50** | **72**, from [a fault that is mended](peer-footprint.md#one-peer-in-a-hundred) |

One copy is the honest peers' disks over their mean number of copies, about 8.4. All disks together, liars' too, hold 1.53 times eight copies of `witness_bytes`.
With nothing to repair, a peer sends about 30 kbit/s.

## What grows

| | 400 peers (I) | 2,000 (Q) | 3,000 (M) | 5,400 (L) | 20,000 |
| --- | --- | --- | --- | --- | --- |
| time for tables to fill, on the slowest machine | 19 s | 64 s | 60 s | 88 s | 150 s in the attempt; [80 s](routing.md#a-crowd-with-liars) simulated |
| a client's table and bans | 5 KB, computed | 34 KB | 46 KB | 83 KB | 285 KB, simulated |
| receipts for each stored block | 1.5 | 2.4 | 14 | 14 | about 20, simulated |

A bridge's batches shrink as peers are added, so each block costs more calls, signatures and syncs. At 20,000 peers a bridge with 2,000 blocks has
something for every peer. L and M had as few blocks for each peer as that.
