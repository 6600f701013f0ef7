# What is in the slowest 1%

## How it was found

Each fetch's calls and answers were logged with the true region, uplink and behaviour of each peer, and the slowest 2% were read one by one.
A run of the lab took 450 s of CPU for 4,600 traces, and 20,000 peers took 90 minutes. So `experiments/readpath` was written, which leaves out repair and replay, and takes 60 s at 20,000 peers.

    cd experiments && go run ./readpath -clients 1200

Its p99 moves by about 5 ms between runs of one seed.

| cause | share of the slowest 1% | what was done |
| --- | --- | --- |
| a slice of the table from a liar, with no true peer in it | a third | If no two sources agreed, the client kept what they had said for 20 minutes, and the sources were often all one liar's word. Later sources now come from the table, and a disputed slice counts as old |
| the first holder is dead or lies, which costs a third round trip | half | A far standby is read without waiting for its offer. A holder that hints doubt no longer takes parts from one that has made an offer |
| a long prefix, at the 30 Mbit/s that padding buys | a quarter | [Warrants](warrants.md), for clients that go on |
| a client's second request comes before its table | half, in a lab run where clients ask every 7 s | The copy starts 25 ms after the first trace, not 100, and does not wait 3 s for a dead source |
| peers that overstate their uplink, and liars that hints had not marked | much of the lab's | [mirrors](mirrors.md), [places](places.md) |

## What each change gains

Seed 1. The first five rows add up, on 6,400 traces.

| change | p50 | p99 | p99.9 | KB down | kept |
| --- | --- | --- | --- | --- | --- |
| none | 146 | 308 | 492 | 127 | |
| believe hints that a peer is fast | 143 | 315 | 507 | 124 | no. It is within the noise, and stale or false hints then leave a whole prefix to one slow peer |
| take any line to carry two peers | 143 | 309 | 465 | 123 | yes |
| let a reply run on after parts were taken from it | 143 | 304 | 487 | 124 | yes |
| read a standby before its offer; doubt counts in a bid | 143 | 303 | 472 | 123 | yes |
| and mend false slices, on 9,600 traces | 143 | **289** | **389** | 125 | yes |

Seed 2 went from 296 / 395 to 289 / 359 (p99 / p99.9). So the planner's changes together are hardly above the noise, and the table was the gain.

## What failed: asking two holders at once

A failure costs a client in `asia` a third round trip of 77 ms, and one in `south` a far one. That band is 1.7% of all traces, so the p99 lies in it. The obvious cure is to ask two holders for everything.
`H` is the least sum of their round trips, and `S` the longest transfer as a share of the second's. The second was paid after the first, but in the last row.

| H, S | p97 | p99 | KB down | KB up |
| --- | --- | --- | --- | --- |
| never | 254 | 304 | 123 | 49 |
| 170 ms, 70% | 251 | 305 | 130 | 52 |
| 140 ms, 40% | 251 | 297 | 146 | 60 |
| 140 ms, 70% | 257 | 309 | 149 | 61 |
| 140 ms, 120% | 258 | 308 | 150 | 61 |
| 140 ms, 70%, paid by turns | 268 | 307 | 150 | 60 |

The failures left the tail, and long prefixes took their place, since two copies share one line. Only short prefixes from far holders are asked twice.

## What failed: exploring by geometry

A young client in `south` can fit itself to the mirror image of its place. It gets out of that by asking all holders in one search of three. I tried asking, in place of that, one holder at each
untried site that fits most of its round trips. In the lab (seed 2) 36 of `south`'s 302 traces took over 240 ms, against 33, and the p99 was 268 against 263. It is not kept.

## Wrong guesses

- I spent two rounds on the planner before I sorted the slowest traces by region. A third of them were in `eu`, where no round trip explains 450 ms.
- I took the lab's stallers and deniers for unavoidable. Audits had caught them, and the hints had then forgotten it.
