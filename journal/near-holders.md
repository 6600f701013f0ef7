# Two round trips, to a near holder

## The problem

The release's warm trace took three round trips (locator, probe, read), asked about 36 peers, and had a p99 of about 500 ms.
The slowest 1% were clients with no good holder in their region. Tuning had stopped paying.

## The design

- Tables carry a [hint](places.md) for each peer. One rule over the hints, `hint.Holders`, tells peers which [mirrors](mirrors.md) to keep and clients where they are.
- A client fits its own place to the round trips that it has measured anyway, and asks the best three.
- It asks for the parts at once, and [pays for the first flight](paid-flights.md) with padding. The peers that get no parts stand by, so a failure costs one round trip.

## What each step gains

    tracewell lab generate --out w --blocks 300 --head-start 10s --settle 0s --clients 1500 --rate 120 --duration 60s --seed 11
    go run ./workloads/simulate -workload $PWD/w

Simulated, 500 peers, seeds 11, 12 and 13, which were not used in tuning. One run each, at `524e183`. Each row takes one step out of the whole.

| | p50 ms | p99 ms | first request, p99 | peers asked | KB from peers | KB from the client |
| --- | --- | --- | --- | --- | --- | --- |
| the release's read path (`6a62b93`) | 194, 206, 196 | 513, 470, 495 | 834, 821, 784 | 37 | 172, 198, 172 | 16 |
| **all steps** | **152, 159, 153** | **304, 314, 294** | 564, 470, 505 | 8.0, 8.7, 7.9 | 128, 143, 126 | 39, 44, 38 |
| no mirrors | 159, 176, 159 | 469, 488, 487 | 665, 580, 658 | 8.4, 9.4, 8.1 | 131, 149, 128 | 45, 50, 43 |
| no paid flight: probe first | 184, 188, 188 | 366, 353, 346 | 576, 507, 502 | 8.2, 8.9, 8.1 | 139, 159, 140 | 5 |
| ask every likely holder | 156, 163, 160 | 316, 332, 313 | 575, 492, 508 | 26 | 141, 159, 143 | 49 |
| name 64 blobs, not 256 | 151, 159, 152 | 305, 314, 285 | 668, 511, 495 | 8.0, 8.7, 7.9 | 128, 143, 127 | 39, 44, 38 |

The last three rows are one-line changes: `likely` is never set in `plan.addShortlist`; `finding.shortlist` sets `Width` to all; `Get` takes `Best(probeHave)`.

- Mirrors are the p99 (−37%), and cost about 4 more copies of everything.
- The paid flight is the p50 (−32 ms) and a seventh of the p99, and costs the client 35 KB of upload.
- Asking few costs nothing. It is slightly quicker, since probes share the uplink with the padding.
- **Naming more blobs gains nothing here**, because a client makes five traces and has under 64. It was not measured with older clients.

## The misses, and their causes

| case | measured | must | cause |
| --- | --- | --- | --- |
| seeds 2 and 3, used in tuning | p99 377 and 390 | 320 | 500 peers are 125 hosts. Seed 2 has one or two hosts in `south` and seed 3 has three, so 5% of clients often have no near holder, and two far round trips are 300 ms. Deeper mirrors (4.5 to 5.1 a shard) gave 373 and 398 |
| real processes | p99 339, 359, 308 | 320 | The slowest 1% spend 124 to 177 ms on each of the two round trips, so they had no near holder that answered. Why is not traced: the wait for mirrors was cut short, and hosts leave at 100% an hour |
| the 30 s after a fifth of the hosts die | 479, 475, 440 | 450 | not traced. Clients' tables still name the dead, and new mirrors wait 45 s |
| one transaction with half the traffic | 723, 685, 515 | 700 | not traced |
| the aim of 100 / 240 | 152 / 304 | | two round trips are 107 ms of the median, and the transfer 40 |

Only standing tokens, with a request that the locator's holder passes on, can get under two round trips. [warrants.md](warrants.md) has that design.

## What failed, and wrong guesses

The first runs had hints from a throwaway fit over the simulator's own delays, before peers could measure any. That gave 156 / 310, and the first run with real hints 169 / 603.

- **A client's place got stuck.** It had only ever asked one far site, so it fitted itself there with a height of 160 ms, and went on asking that site: p99 581. The cause was another rule.
  A slow answer from a bootstrap peer, whose round trip is only a hope, was taken for a queue, and that narrowed the first search. A client that seems far from everyone now also asks all holders in one search of three.
- **A whole site settled on the wrong side of the world**, 33 ms from one that is 300 away. I tried restarts that set a peer's near readings aside. They made 17 seeds of 40 wrong, against 3, because liars who all claim one place look like a site. [Annealing](places.md) mended it.
- **Asking a far holder twice** halves what the padding buys. For anything but a short reply it was slower than one read, so the second is now asked only if the parts take under a sixth of the round trip.
  Asking twice from 70 ms, and not 100, cost 13% more bytes for a p99 that was within the noise.
- **A denial from the nearest holder set off paid reads to far ones**, whose padding then delayed the read from a near standby by 45 ms. The planner now waits for a better holder's answer.
- **Twice the guess** as padding, for every peer, gave 154 against 156 ms for 17% more upload. It is kept only for far peers.
- **Believing uplink hints** took 12 ms off the median when they were true. But a peer measures its uplink on whatever traffic it has had, and after a load at `lan` speed the hints said gigabits. A hint can now only make a peer slower.
- **Sly peers** made the best offers and the smallest sizes, and so were tried one after another: p99 773. Offers now count for less once one has been false, and a reply that pauses is taken over whole: 461, 503 and 395, against 679 for the release with a milder liar.
  A first request among them still has a p99 of 0.7 to 1.7 s.

## Upkeep

The quick runs above showed 210 to 265 kbit/s a peer, against the release's 139 to 159. Counting by request showed that four fifths of it were audits of whole bundles, and that a peer now has about twice the partners.
A routine audit of a peer that has passed before is now a spot check. At 200 peers over 115 s, seed 11, one run each:

| kbit/s a peer | the release's repair | whole bundles | spot checks |
| --- | --- | --- | --- |
| no mirrors | 167 | 218 | 132 |
| mirrors | | 243 | 156 |
