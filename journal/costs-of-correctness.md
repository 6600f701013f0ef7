# What the fixes cost in speed

Each benchmark ran the second release (`6f055cd`) and the fixed code in turns, three times each, on a machine of its own with 32 AMD EPYC threads.

## Loading

`cd experiments && taskset -c 0-7 go run ./load -program PATH`, at `78b0f93`.

| | the release | fixed |
| --- | --- | --- |
| stored after, s | 22.0, 15.1, 17.8 | 22.5, 21.4, 21.4 |
| processor time, s | 154, 113, 121 | 129, 130, 129 |
| of which the peers' | 107, 79, 86 | 93, 95, 92 |
| the worst peer's memory, MB | 52, 53, 53 | 53, 55, 55 |

The medians are 20% and 7% higher. Both lie inside the release's range, whose first run was its slowest. The likely causes are the second parity, the timers' slack that no longer changes, and the spot checks of every signer.

Later fixes were timed in the same way, `fd4fdef` against `b9c1749`. Those keep a copy on every peer nearest to a key, audit as a client reads, and keep sums in the store's catalog.

| | before | after |
| --- | --- | --- |
| stored after, s | 28.5, 22.1, 20.2 | 23.9, 24.0, 24.0 |
| processor time, s | 169, 124, 122 | 145, 140, 141 |
| the worst peer's memory, MB | 54, 54, 56 | 54, 56, 55 |

The medians are 9% and 14% higher again, and inside the earlier range. The cause was not isolated.

All the fixes together, at `caacb91`:

| | the release | fixed |
| --- | --- | --- |
| stored after, s | 19.3, 19.3, 20.2 | 22.0, 16.2, 24.9 |
| processor time, s | 143, 112, 110 | 139, 124, 131 |
| the worst peer's memory, MB | 53, 52, 52 | 55, 56, 54 |

The medians are 14% and 16% higher. The untimed first runs took 19.5 and 27.5 s.

## Reading

At `bd2f2e6`, on real processes. It is the reference workload, shortened to fit: 500 peers, a fifth of them liars, and 100% churn an hour.

    tracewell lab generate --out w --seed 7301 --blocks 600 --clients 5000 --rate 250 --duration 60s
    tracewell lab run w --out o     # with load_settle_s 100 and settle_s 10 in w/scenario.json

| | the release | fixed |
| --- | --- | --- |
| warm p50, ms, of 8,553 requests | 161, 160, 160 | 198, 204, 200 |
| of which the wait for the first byte | 4, 4, 3 | 45, 45, 45 |
| warm p99 | 492, 437, 450 | 588, 580, 587 |
| a first request, p50 | 262, 261, 264 | 310, 317, 308 |
| its p99 | 692, 597, 623 | 743, 725, 693 |
| KB that a client sends | 53, 53, 52 | 6, 6, 6 |
| upkeep, kbit/s a peer | 156, 173, 152 | 221, 221, 217 |
| a peer's CPU, % of a core | 1.39, 1.39, 1.44 | 1.68, 1.78, 1.70 |
| the worst peer's memory, MB | 45, 43, 42 | 48, 46, 46 |
| the fewest copies of an item at the end | 5, 5, 5 | 6, 6, 6 |

Neither gave a wrong answer, refused a stored transaction or lost a block. The median is 25% slower, and the p99 30%. The median's loss is all in the first byte, which fits one more round trip to each new holder.
The fixed runs were 70 s shorter, so their traffic met a younger network, in which many liars were not yet marked as failing. That may be part of the p99 and of the upkeep.

An earlier timing, at `95b649f9`, was simulated. Each run had about 3,700 warm and 690 first requests, so the p99s are noisy.

    tracewell lab generate --out w --seed 41 --peers 200 --blocks 200 --head-start 10s --settle 0s --clients 1500 --rate 100 --duration 60s
    go run ./workloads/simulate -workload $PWD/w

| seeds 41, 42, 43 | the release | fixed |
| --- | --- | --- |
| warm p50, ms | 140, 141, 139 | 163, 168, 166 |
| warm p99 | 268, 283, 325 | 316, 317, 403 |
| a first request, p50 | 231, 218, 226 | 260, 256, 258 |
| its p99 | 400, 423, 458 | 440, 432, 609 |
| KB that a client sends | 38, 39, 39 | 4, 4, 4 |
| processor time of the whole run, s | 266, 177, 197 | 209, 187, 190 |

No stored transaction was refused. The median is 18% slower, and misses the design's 160 ms. The likely cause, which was not isolated, is that no padding goes to an address that has never answered: each new holder costs a round trip.
These clients made about four requests each. Older ones, which have met their holders, were not timed.
