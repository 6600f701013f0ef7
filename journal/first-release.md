# The figures of the first release

This was the performance page of `b6ef0fa`. [Today's](../docs/performance.md) replaces it.

The number that matters is the p99 of a warm trace by hash on [`wan`](../docs/workloads.md), with 20% dishonest peers and churn.

All runs are on one virtual machine with 32 AMD EPYC threads, which other tenants share. In a *real* run, each peer is a process
and the network is emulated round real sockets. In a *simulated* run the same code runs on a simulated clock, so computing takes
no time. Every answer was compared with the archive's, and none differed. Runs on many machines are in [first-release-at-scale.md](first-release-at-scale.md).

## Latency

    tracewell lab generate --out w --seed 1201
    tracewell lab run w --out o

That is the whole [reference workload](../docs/lab.md#the-reference-workload) on real processes: 500 peers, 10,000 blocks, liars, 100% churn an hour, and 500 requests a
second for 3 minutes. `load_settle_s` was set to 45. Runs on real processes here are of `b24bdb2`, and each was made once.

| seed | warm requests | p50 | p99 | p99.9 | first request p99 | stored but refused | invalid responses, all detected |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1201 | 65,203 | 203 ms | 492 ms | 668 ms | 792 ms | 0 | 9,301 |
| 1202 | 64,984 | 205 ms | 527 ms | 703 ms | 856 ms | 0 | 10,451 |
| 1203 | 65,547 | 201 ms | 531 ms | 694 ms | 838 ms | 0 | 12,240 |

At `f6ae444`, with `--blocks 2000 --duration 70s` on a machine of its own, seeds 1531 to 1533 gave a p50 of 208, 203 and 202 ms and a p99 of 564, 507 and 531, and refused no stored transaction.
The whole workload ran at that commit only while other tenants took CPU and the lab fell behind: the p99 was 926 and 1,048 ms, and a third run refused 8.5%.
[versions.md](versions.md#taking-turns-and-slow-holders) has those runs, and its death runs.

| ms, seed 1202 | locator | finding holders | first byte | transfer | verifying | KB |
| --- | --- | --- | --- | --- | --- | --- |
| median request | 64 | 49 | 60 | 30 | 2.9 | 117 |
| slowest 1% | 132 | 107 | 190 | 165 | 6.7 | 307 |

The run keeps about half of the 32 threads busy. **Do not give it fewer:** a machine that is far short of CPU [refuses most requests](overload.md).

Timed alternately on three new seeds each, the median p99 is 484 ms against the first version's 651 with no liars or churn, and 509 against 656 for
the first version with repair. [versions.md](versions.md) has every run, with those in which the machine fell behind.

## Beside the stock DHT

    cd experiments/stockdht && go run . -peers 1000 && go run . -peers 20000

![Latency of Tracewell and of go-libp2p-kad-dht](../docs/images/latency.svg)

| peers | Tracewell p50 / p99 | go-libp2p-kad-dht p50 / p99 | ratio |
| --- | --- | --- | --- |
| 1,000 | 197 / 526 ms | 675 / 1,850 ms | 3.4 / 3.5 |
| 20,000 | 202 / 539 ms | 1,017 / 2,581 ms | 5.0 / 4.8 |

One run each. Tracewell's side is simulated, at `b803efa`. The DHT's has only 600 traces, so its p99 is rough.
[journal/stock-dht.md](stock-dht.md) lists what each side was given.

## Under more load

Simulated at `b803efa`, with `--seed 1203 --peers 48 --peers-per-host 1 --blocks 300 --churn 0 --clients 2000 --duration 40s` and one run each. Nothing was refused.

| requests a second, for each peer | 1 (the reference) | 5 | 8 | 10 | 17 |
| --- | --- | --- | --- | --- | --- |
| p50 / p99, ms | 176 / 479 | 189 / 600 | 200 / 658 | 208 / 740 | 293 / 1,289 |

The p99 doubles at about 13 requests a second for each peer, as the slower uplinks fill. An earlier commit, on another seed, put it near 10. The design load is 0.1.

## Targets

Misses are in bold. Rows with three figures are of three seeds.

| measure | must | aim | measured | how |
| --- | --- | --- | --- | --- |
| warm p50 | 500 ms | 300 ms | 203, 205, 201 ms | the reference runs above |
| warm p99 | 1,250 ms | 850 ms | 492, 527, 531 ms | the same |
| first request, p99 | 3 s | 1.5 s | 0.79, 0.86, 0.84 s | the same |
| answered within 10 s | 99.9% | 99.999% | all of 268,429 | the same. The death runs refused one request in 143,000 |
| p99 after a fifth of the hosts die | 2.5 s | 1.5 s | 0.55, 0.60, 0.55 s | the death runs below |
| from 128 deep to traceable by hash, worst | 2 min | 15 s | 8.0, 9.9, 10.3 s | the same |
| an auditor on 50 Mbit/s | 20 blocks/s | line 90% full | 33.7 blocks/s each time; 90.5, 90.0, 89.9% without packet headers | the same. It asked for 34 a second, and one of its requests ran out of time |
| p99 of a transaction with half of all traffic | 3 s | 1 s | 0.50, 0.99, **1.94 s**; none refused | the hot runs below |
| verify, replay and trace, against geth's `callTracer` | 1× | 2× | **1.29, 1.25, 1.25×**; 1.6× if the code is cached | `cd oracle && go run ./race -rounds 15 -seed 7301`, to 7303. geth reads trusted state from memory; from the same, we are 2.5 to 2.8×. Checking proofs and unpacking code take as long as replay. Without SHA or AVX instructions it is [about 1×](replay-speed.md#where-it-stands) |
| a peer's memory at its peak | 60 MB | 35 MB | median peer 32 MB; worst **40, 41, 42 MB** | the reference runs. About 19 MB is fixed, and the rest follows the bytes in flight |
| the same, in the hot and death runs | 60 MB | 35 MB | median 31 MB; worst **38 to 44 MB** | both rows leave out the lab's dripping peers, whose wrapper keeps the packets that it delays. Those reached 48, and once **61** |
| a peer's idle CPU | 1% | 0.3% | 0.15% | a devnet of 24 peers with `--block-interval 0`, over 40 s |
| a client's routing state | 1 MB | 300 KB | 285 KB | 20,000 peers, simulated. It sends nothing while idle |
| one copy, over `witness_bytes` | 1.5 | 1.25 | **1.32** | [real stores of 1.1 GB](first-release-at-scale.md#churn-at-real-weight); locators are 0.24 of it |

The death runs are `--variant auditor --auditor-rate 34 --block-interval 2s --blocks 3100 --duration 90s`, with a `kill` of a fifth of the hosts at 45 s, on
seeds 1211 to 1213. The hot runs are `--variant hot --tight --blocks 3000 --duration 90s`, with `settle_s` 10, on seeds 1221 to 1223. All had `load_settle_s` 30, and left every item at least 5 honest copies.

In the two slower hot runs, traffic began right after the load, with twice the upkeep, and the machine fell behind: at p99, packets were up to 64 and 256 ms late. The p99 of
all warm requests was 0.53, 0.91 and 1.98 s, and under 0.6 s in all three from 30 s after the crowd came.

With all holders of a block but one killed (`workloads/long/kill-holders`, seeds 1231 to 1233), it had 5 copies again after 36, 37 and 37 s, and 8 after 50, 78 and 77 s.
Repair time and upkeep traffic at real weight are in [first-release-at-scale.md](first-release-at-scale.md#churn-at-real-weight).

## Each interface

    go test ./cmd/tracewell -run '^$' -bench 'BenchmarkTrace$'

The last transaction of the smallest, the median and the largest of 300 blocks, from 12 peers on loopback. Each figure is the median of three runs.

| ms, by the block's proofs | 24 KB | 141 KB | 657 KB |
| --- | --- | --- | --- |
| JSON-RPC | 2.4 | 5.1 | 24 |
| Go: `Open`, `Trace`, `Close` | 4.5 | 7.1 | 26 |
| `tracewell trace --json` | 26 | 30 | 60 |

Struct logs of 2,000 storage reads are 278 MB. They stream in 0.6 s, and the gateway peaks at 30 MB.

On two threads of a busy machine, `devnet --once` takes 43 s with its default 1,000 blocks.
