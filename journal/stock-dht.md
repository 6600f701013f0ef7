# Beside the stock DHT, at 1,000 and 20,000 peers

## The problem

A small network flatters a client that keeps the whole table, so the claim to beat go-libp2p-kad-dht needed 20,000 peers on
both sides. The lab's simulation had never run at that size.

    cd experiments/stockdht && go run . -peers 1000 && go run . -peers 20000

Each prints the table below, keeps its samples in `results/`, and draws [the plot](../docs/images/latency.svg). With `GOMEMLIMIT=36GiB` the second used 38 GB, and took
20 minutes on a busy 32-core machine.

| peers | side | warm requests | p50 | p95 | p99 | first request p99 | client's routing state |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 | Tracewell | 7,452 | 204 | 460 | 617 | 787 | 15 KB |
| 1,000 | stock DHT | 600 | 675 | 1,521 | 1,850 | not measured | 7 KB |
| | ratio | | **3.3** | 3.3 | **3.0** | | |
| 20,000 | Tracewell | 7,452 | 209 | 475 | 607 | 781 | 306 KB |
| 20,000 | stock DHT | 600 | 1,017 | 2,164 | 2,581 | not measured | 12 KB |
| | ratio | | **4.9** | 4.6 | **4.3** | | |

Milliseconds, seed 1, one run each, at commit `243244e`. No request went unanswered, and every answer of Tracewell's was checked. The stock p99 is the
seventh worst of 600, so it is rough. Its state counts only the identities and addresses in its table, and not the open connections that its speed rests on.

Tracewell's side was run again at `2197d20`, after [introductions](round-trips.md), against the same samples of the DHT. At 1,000 peers it gave 198 and 547 ms, and at 20,000 204 and 526, with 285 KB of routing state.
At `b803efa` it gave 197 and 526, and 202 and 539, which is the same within one run's noise. Those are the samples in `results/`.

## With a full table

The table above flatters us twice. Tracewell's client has a table of all peers, and the DHT has such a client too: `fullrt`. And 5% of the DHT's servers died as each trace began, while Tracewell met only its churn.
Now both sides take their liars and their deaths from one plan, and there are 3,000 traces.

| 1,000 peers | warm requests | p50 | p95 | p99 |
| --- | --- | --- | --- | --- |
| Tracewell at `b803efa` | 7,452 | 197 | 411 | 526 |
| `fullrt` | 3,000 | 501 | 1,171 | 1,507 |
| ratio | | **2.5** | 2.8 | **2.9** |

It is the library's own client, on a simulated clock, in one run. It asks the holders directly, so the network's size should not matter to it; that was not run. Its crawl is free, and it has no open connections.
Three settings are in its favour. It asks the 8 holders and not 20 peers, waits for all of them, and has no limit for one network. By its source, the defaults would cancel a transfer once ten peers had said "not here".
A dripper counts as a staller, and none misroutes. The iterative client's samples in `results/` still have the older faults, which are below.

## Method

Both sides use `internal/netsim`'s `wan`, with peers at the same addresses, so with the same regions and lines.

| | Tracewell | go-libp2p v0.52.0, kad-dht v0.43.1 |
| --- | --- | --- |
| clock | simulated, so CPU is free | simulated at 1,000; real at 20,000 |
| start | at 1,000, peers join and a bridge stores the blocks; at 20,000, tables and disks start full | tables and stores start full |
| data | 500 real blocks, with their code | 100 B, then 1 KB, 10 KB and a lognormal 150 KB side by side; no code; a hash is the check |
| load | 3,000 clients, 400 requests/s for 30 s | at most 50 traces at a time |
| faults | 20% in six behaviours, 15% churn an hour | 5% junk, 10% stall, 5% die as the trace starts; no churn |
| client | starts from the root file, and has no connections | has a full table, and is connected to all of it but the holders |

The stock side uses the best of the modes that an earlier measurement tried: items as DHT values, and the first valid answer. Its uploads to peers that lack a
value are turned off. That measurement, on a quiet machine and with another emulator, gave 655 and 1,686 ms at 1,000 peers, and 1,082 and 2,589 at 20,000.

The real clock is the weak point. The machine was at a load of 60 to 150, so the run had a raised priority. Half of its packets were under 1 ms late, and 99% under 16 ms.
A run of only the first 300 traces gave 1,044 and 2,533 ms.
Tracewell's side leaves out its CPU. With 500 blocks, peers are also nearly empty, so this run says nothing of repair at real weight.

## What the figures show

Tracewell takes three round trips at either size, and the DHT takes more hops as it grows. The price is the client's table, which grows with the network.

## Making 20,000 peers fit

| try | what happened |
| --- | --- |
| Full peers join at once, with 20% liars | Stopped after 70 CPU-minutes and 25 GB, with the tables not yet 95% full. It logged no simulated time, so I do not know how far it had come |
| Tables start full, and a bridge stores the blocks | Ten simulated seconds took six minutes, with 1 of 500 blocks stored. It used two cores: audits replay bundles at distinct instants, and each instant runs alone |
| `head_start`: tables and disks start full | 15 minutes, 52 CPU-minutes. Kept |

At 2,000 peers, the lab's wait for the last copies after the load took six simulated minutes, so a workload can now bound it.

## A crowd of 20,000

`go test ./internal/routing -run Crowd -v -timeout 0 -args -peers 20000` joins honest peers with routing alone, all at once, from four bootstrap addresses on `wan`. It took 82 CPU-minutes, under `GOMEMLIMIT=32GiB`.

| simulated time, s | tables full | a peer has sent, KB | the busiest bootstrap peer has sent, MB | and received, MB |
| --- | --- | --- | --- | --- |
| 5 | 9.4% | 87 | 52 | 11 |
| 10 | 54.8% | 338 | 79 | 21 |
| 15 | 90.9% | 687 | 91 | 23 |
| 20 | 98.8% | 967 | 101 | 24 |
| 25 | 99.6% | 1,146 | 102 | 25 |

That bootstrap peer sent 84 Mbit/s at first, and 5 KB for each newcomer in all. The same crowd [with liars among it](routing.md#a-crowd-with-liars) was run later.

Three changes came first, from reading the code for what grows with the table. I did not time them apart.

- A joining peer copied the whole table at least six times. A table of over 1,024 now stops once a copy adds under 0.4%.
- It held each slice decoded while it waited for the copy: 800 KB a peer. It now decodes after the answer.
- Each bucket's update built two maps. A row of counters now shows when none is needed.

I expected the tables to be the cost. At 1,500 peers, after the last of those changes alone, 45% of the CPU was X25519, for the first call between each pair of peers.
