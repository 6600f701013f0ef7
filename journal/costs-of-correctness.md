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

## What else the third release's fixes cost

- A client's first long read from each holder takes one more round trip. A young client's median trace is a quarter slower, and it sends a ninth of the bytes.
- An unknown hash can be `unavailable` for a day in a shard whose 8 hosts all left within 10 minutes, or five of them on a chain that is stored in part.
- A backfill takes about a sixth more processor time, and a seventh longer.
- A peer keeps the code of a pull that broke off in memory for 10 minutes: 15 MB at most.
- Letting a shard go reads it once on the peer and on each of 8 holders.
- The small side of a partition makes five copies of what it has after about 30 s, not 4 minutes.
- Where shards are grouped, about one in twenty has up to one more copy, and room is given up a group at a time.
- A last copy, or a network of under 9 hosts, keeps a folder over its capacity.
- While many peers have just restarted, an unknown hash is `unavailable`, for up to 90 s.
- A peer reads one block's head every 5 s, and a census some 500 KB more. While peers [rebuild locators](../docs/protocol/repair.md#losses), an unknown hash near them is `unavailable`.
- A read from a holder that is behind takes about 0.5 s more.
- A peer whose line loses a fifth of its packets at random serves an eighth less.
- After a file of bundles is lost for good, a peer frees no code until the shard is fetched again, or for 30 days.
- One disk call that takes over a minute is a fault, even while others end. A rebuild of locators behind full peers begins after about 5 minutes.
- A node with secret keys makes two or three more fsyncs for each change, and an attester two.
- Under load, the archive node can refuse a replay as busy. Until a new network's first bridge has run, a gateway has no `latest`.
- A shard has 8.1 to 8.5 copies, so a full network holds up to 6% less. A block is stored only once the prompt peers nearest to it have signed.
- Audits rank with clients' reads, and count in `sent_to_clients_bytes`. Up to an eighth of an overloaded line goes to hosts that have been turned away for 20 s.
- A batch of requests for `latest` takes up to half as long again.
- A refusal in an overload takes about 1 s. A heavy request may wait 3 s behind paused callers.
- A liar can stretch a census by 10 minutes, and a poll of repair by one.
- A node's start waits 6 s if any peer that it asks is down, or there are under 9 hosts. A liar can add 42 s.
- With under 8 fast hosts, a bridge's `--to` ends only once the slowest peer has its share, and the bridge takes up to 32 MiB more. Partners make up to two thirds more offers.
- With under 9 hosts, a retirement waits 5 minutes after the upgrade.
- After a signal, a command that has not ended exits with 1: in 3 s, a service in 20 s, and a devnet in 2 minutes.
