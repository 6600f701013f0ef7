# The fifth release's figures

This was the performance page of `a7c9ab9f`, with the searches added. [Today's](../docs/performance.md) replaces it. Its figures for a resting peer were [measured too early](cost-of-a-machine.md#the-meter).

The main figure is the p99 wait for a warm trace by hash, on the lab's [worldwide network](../docs/workloads.md#the-wan-network), with 20% dishonest peers and churn.
A trace is *warm* if its client has traced before, but not that block. Clients start with only the root file.

In a *real* run, each peer is a process and the network is emulated around real sockets. In a *simulated* run the same code runs on a
simulated clock, so computing takes no time, and peers start with full tables and disks. Every answer was compared with the archive's, and none differed.

The design has two kinds of target: a *must* is required, and an *aim* is a further goal. Figures that miss a must are in bold.
Three figures in a cell are three runs, on seeds that were not used in tuning. Runs on many machines are in [scale.md](../docs/scale.md).

The waits were timed in turns with the fourth release, on a machine with 32 AMD EPYC threads. That release's *certificates* saved a round trip, and [could be abused](bugs/stolen-notary-key.md). The musts were set with them.

## On real processes

    tracewell lab generate --out w --seed 9201 --blocks 500 --clients 3000 --rate 200 --duration 50s --settle 5s
    tracewell lab run w --out o     # with load_settle_s 60 in w/scenario.json

That is a shortened [reference workload](../docs/lab.md#the-reference-workload): 500 peers, and 100% churn an hour. The traffic begins under two minutes after the start, when an item has about 2 mirrors of the usual 4.
The seeds are 9201 to 9203. Neither program refused a stored transaction or lost a block.

| | must | measured | the fourth release |
| --- | --- | --- | --- |
| warm p50, ms | 157 | **176**, **174**, **174** | 132, 131, 128 |
| warm p99, ms | 543, 690, 520 | **583**, 641, **596** | 475, 510, 483 |
| a client's first request, p50 | | 270, 282, 263 | 241, 233, 223 |
| its p99 | | 670, 991, 661 | 555, 810, 573 |
| peers asked for one trace | 9 | 9.0, 9.0, 8.9 | 8.6, 8.3, 8.3 |
| KB that peers send for one trace | 187, 206, 234 | 164, 173, 193 | 203, 203, 229 |
| a peer's CPU, % of a core | | 1.70, 1.55, 1.68 | 1.79, 1.56, 1.80 |
| the worst peer's memory, MB | 60 | 51, 53, 50 | 47, 47, 49 |

The musts for the wait and the bytes are 0.75, 0.8 and 1.2 times what the third release measured on each seed.

[four-sites.md](four-sites.md) has a run of the first two releases, with no liars.

## Simulated

    tracewell lab generate --out w --peers 200 --blocks 200 --head-start 100s --settle 0s --clients 1500 --rate 100 --duration 60s --seed 9301
    go run ./test/workloads/simulate -workload $PWD/w

`experiments/readpath/rows` runs each case. The seeds are 9301 to 9303. No stored transaction was refused.
The targets are for 500 peers, and these runs had 200. A pair of figures is p50 / p99, in ms.

| case | must | aim | measured | the fourth release |
| --- | --- | --- | --- | --- |
| warm | 110 / 290 | 100 / 220 | **144** / 289, **139 / 306**, **148** / 281 | 107 / 246, 104 / 246, 110 / 220 |
| a client's first request | 256 / 440 | 200 / 330 | 237 / 388, 226 / **452**, 241 / 403 | 207 / 376, 190 / 427, 210 / 391 |
| no mirrors | 125 / 450 | 110 / 320 | **167 / 577, 152 / 619, 163 / 533** | 120 / 425, 112 / 465, 119 / 394 |
| the 30 s after a fifth of the hosts die | 130 / 400 | 110 / 300 | **159** / 400, **148** / 333, **149** / 388 | 122 / 361, 119 / 283, 113 / 337 |
| all liars are `sly` | 135 / 480 | 120 / 380 | **140** / 314, **143** / 338, **146 / 484** | 111 / 336, 105 / 280, 111 / 313 |
| a transaction with half of all traffic | p99 700 | | 159 / 369, 167 / 333, 182 / 385 | 130 / 316, 134 / 310, 153 / 391 |

| cost of one trace | must | aim | measured | the fourth release |
| --- | --- | --- | --- | --- |
| peers asked | 9 | 6 | 7.0, 6.7, 6.8 | 6.7, 6.5, 6.6 |
| KB that peers send | 193, 176, 176 | 161, 147, 147 | 181, 160, 158 | 192, 175, 161 |
| the same with no mirrors | 208, 182, 186 | 173, 152, 155 | 186, 164, 162 | 213, 186, 165 |

[near-holders.md](near-holders.md) and [failed-pushes.md](failed-pushes.md) have what each step gains, and what is in the slowest 1%.

### Harder cases

These figures and the next table's are of the second release, with that release's targets. The runs had 500 peers: `--blocks 300 --head-start 10s --settle 0s --clients 1500 --rate 120 --duration 60s`.

| measure | must | aim | measured | further flags |
| --- | --- | --- | --- | --- |
| p99 on a map of 32 cities | 400 | 270 | 286, 315, 283 | `--network cities` |
| p99 of mobile clients | 698 | 499 | 514, 532, 536 | `--mobile 1` |

The must for mobile clients is a share of [what the first release measured](harder-lab.md).

### When mirrors fail

The must here is a p99 at most a fifth above the first release's, which ran after a real load. Both are of seeds 31 to 33. Every promise held.

| case | warm p99, ms | the first release | further flags |
| --- | --- | --- | --- |
| every mirror is deleted | 510, 503, 554 | the same | `"mirror_fault": "deleted"` in `scenario.json` |
| every mirror is false | 502, 490, 515 | the same | `"mirror_fault": "false"` |
| tight disks, after a real load | 492, 543, **797** | 598, 514, 564 | `--tight --peers 160 --blocks 800 --clients 1000 --rate 80`, with no head start |

A new network is like the first row until its mirrors are filled.

### At the design size

`cd experiments && go run ./readpath -clients 400 -seed 9301` runs the product's clients, reads and transport among 20,000 modelled peers. The seeds are 9301 to 9303. A warm trace asks 6.6 peers.

| p50 / p99, ms | must | measured | the fourth release | further flags |
| --- | --- | --- | --- | --- |
| warm | 110 / 290 | **158 / 317, 155 / 304, 154 / 322** | 103 / 245, 100 / 227, 100 / 251 | |
| no mirrors | 125 / 450 | **170 / 503, 162 / 555, 161 / 547** | 114 / 360, 107 / 378, 106 / 401 | `-mirrors=false` |
| a fifth of the hosts dead | 130 / 400 | **171 / 496, 167 / 439, 164 / 422** | 117 / 399, 113 / 365, 109 / 354 | `-dead 0.2` |
| all liars `sly` | 135 / 480 | **192 / 511, 181 / 501, 181 / 495** | 122 / 378, 117 / 384, 118 / 376 | `-sly` |
| the command line's sixth to eleventh runs, 30 minutes apart, without the time to start | 130 / 350 | **162 / 403**, **158** / 348, **159 / 356** | 112 / 347, 118 / 304, 118 / 320 | `-command 30m -aged 5 -traces 6 -dead 0.075` |

The whole lab was last simulated at this size for the second release, in about two hours of CPU and up to 50 GB. A client's saved state was then 398 KB, and the must is 500.

### Searches

[Searches](../docs/history.md) were simulated on `wan` with 200 peers, a fifth of them dishonest, and churn, for clients that had asked before. Each cell is one run of 38 to 121 requests, so it gives the worst in place of a p99.
A simulation charges nothing for a replay. The long chain's blocks are a fiftieth of the usual size. [The journal](histories.md#measurements) has the commands.

| p50 / worst in ms; mean KB | 3,000 blocks | 100,000 blocks |
| --- | --- | --- |
| the history of a sender with up to 100 transactions | 185 / 401; 78 | 146 / 468; 80 |
| that of a contract with 60 to 100, of which some need a replay | 310 / 599; 624 | 230 / 554; 192 |
| `eth_getLogs` over the whole chain, with 80 to 130 logs | 410 / 1,634; 973 | 193 / 386; 151 |
| the last 10 changes of a slot | 770 / 1,564; 2,863 | 533 / 1,154; 621 |
| evidence that an address did nothing | 89 / 421; 60 | 78 / 235; 60 |

Proving a hash absent took 555 ms at the median and 1,809 at the p99, on a chain of 150 blocks. Most of that is the search for its locator.

## Beside the stock DHT

    cd experiments/stockdht && go run . -peers 1000

| go-libp2p-kad-dht, simulated, one run | p50 / p99, ms |
| --- | --- |
| with a full table (`fullrt`), 1,000 peers, 3,000 traces | 501 / 1,507 |
| iterative, 1,000 peers, 600 traces | 675 / 1,850 |
| iterative, 20,000 peers, 600 traces | 1,017 / 2,581 |

[stock-dht.md](stock-dht.md) lists what each side was given.

## Costs

Each link has the method and the machine. Some of these were measured only once, on a busy machine.

### Repair

| measure | must | measured |
| --- | --- | --- |
| from a last copy to 5, in a backfill among liars, on real processes | 45 s | [19 s in the median of 30 runs](rescue-on-new-seeds.md#in-a-backfill), for the slowest of 64 to 128 scarce shards. 25 took 13 to 31 s, **four 49 to 54 s, and one over 120 s** |
| from a fault to 8 copies, over 1,000 simulated days | 5 min | [29 s in the median, 3 min 59 s at most](rescue-on-new-seeds.md#the-long-runs). Every day passed. Five copies took 8 s and 56 s, with the time that lines need |
| upkeep and repair time at 1.35 GB a peer and 15% churn | 1.25 Mbit/s; 5 min | [on 34 machines](upkeep-at-weight.md#the-run) |

### Overload

*Goodput* is the traces a second that are answered. A network's *capacity* is the load at which that peaks.

| measure | must | measured |
| --- | --- | --- |
| goodput at 3 and 10 times capacity, over the peak, when uplinks are the limit | 85%, 60% | [96 to 100%, 95 to 100%](cost-of-the-rota.md#with-whole-traces-rationed-and-no-certificates) for 48 simulated peers, and [100%, 98%](overload-curve.md#when-uplinks-are-the-limit) on 15 machines. If a fifth die then, **79 to 84%**, 77 to 88% |
| the useful share of those uplinks | 75% | 83 to 85%, simulated; 81 to 85% if a fifth die |
| back to normal after that load | 3 s | **4**, 3, 3 s; **5 to 9** if a fifth die |
| goodput at about 3 and 9 times capacity, when 12 peers share a core | 85%, 60% | [92, **76**, 100% and 73, **20**, 86%](overload-curve.md#when-the-processor-is-the-limit), and back to normal after 2, **4**, 2 s; the second run's machine was disturbed. If a fifth die, 96 to 100% and 86 to 100% |
| traces a second for that core, over the first release's | 2.5 | [7.6, 6.1, 7.2](overload-curve.md#when-the-processor-is-the-limit): 2,576 to 2,880 a second |

A gateway on one core keeps [**87%** or more of its capacity at up to 5 times it](gateway-overload.md#measured), and [**72 to 81%** at 10 times](review-of-answers.md#callers-that-ask-again-at-once), where the aim is 90%. Nothing took over 8 s.
That is `go run ./gatewaycpu -loads 1,2,5,10 tracewell` in `experiments`, on a busy machine.

The figures for real machines, for deaths and for a shared core are of earlier releases.

`cd experiments && go run ./overload` plots goodput and p99 against the offered load. Here, 12 peers had half a core, and 48 on 15 machines had 5 Mbit/s each:

![Goodput and p99 against offered load](../docs/images/overload.svg)

### Processor time

    experiments/rest/run tracewell 200 1 9401      # and with a rate of 200
    cd experiments && go run ./gatewaycpu -peers 40 -settle 170s -seed 9401 tracewell

These figures are the fourth release's. They ran side by side on a machine of their own, on seeds 9401 to 9403, in turns with the third release. [cost-of-rest.md](cost-of-rest.md) says where the time goes.

| | must, as a share of the third release's | measured | the third release |
| --- | --- | --- | --- |
| peers' CPU for a gateway's trace, ms | 0.7× | **1.30**, **1.39**, **1.33** | 1.70, 1.85, 1.75 |
| for a light client's, among liars and with the emulated network's own work | 0.7× | **9.0**, **8.7**, **8.9** | 8.2, 8.4, 8.0 |
| a gateway's CPU for a trace | 0.8× | **2.12**, **2.10**, **2.15** | 1.97, 2.07, 1.98 |
| a peer among liars, in the fourth minute after a load: % of a core | 0.5× | **0.66**, **0.70**, **0.67** | 0.75, 0.77, 0.70 |
| what it sends, kbit/s | 0.5× | **217**, **214**, **187** | 217, 219, 196 |

### Clients and the gateway

| measure | must | measured |
| --- | --- | --- |
| uncached traces a second for a gateway's core, over the first release's | 1.5 | [1.51, 1.53, 1.60](gateway-cpu.md#beside-the-first-release): 477 to 552 a second, on a quiet machine |
| a trace in the largest legal block, from 8 holders at 10 Mbit/s, simulated | 7.5 s | [3.1 to 4.4 s](long-parts.md) |
| the share of its 50 Mbit/s line that one client uses on a range of blocks, start and end included, simulated | 85% | [87 to 92%](long-parts.md#hedging-on-a-full-line), at 31 blocks a second, also if a fifth of the peers lose 12% of their packets |
| geth's time for `callTracer` on trusted state, over the time to unpack code, verify, replay and trace; higher is faster | 1.25 | [1.36, 1.33, 1.29](gateway-cpu.md#beside-the-first-release); about 1.70 with the code unpacked already |

### Memory

| measure | must | measured |
| --- | --- | --- |
| a gateway's memory under heavy requests | 512 MB | [350 MB at most](gateway-cpu.md#beside-the-first-release), with ordinary requests answered in 0.32 s at most |
| a peer's memory while it stores the largest blocks, the worst of 8 | 60 MB | [47, 50, 48 MB](load-roofline.md#what-each-change-gains-by-itself) |
| the same while several such blocks are rescued, the worst of about 40 | 60 MB | [**63 to 71 MB** in five runs, and under 60 in one](large-items.md) |
| a peer's memory under 400 readers of 12 MB blocks | 60 MB | 33 to 37 MB |

### Loading

| measure | must | measured |
| --- | --- | --- |
| CPU for one machine's share of the full load, over the first release's, timed in turns | half | [**0.52**](load-half.md): 132, 122 and 124 s, against 249, 248 and 237 |
| a backfill by 1,000 simulated bridges with few blocks, first packets up to 3 s late, and a tenth of the machines slow | | [stored in 90 s, and ended in 111](thousand-bridges.md) |
| copies that a lone bridge sends in a backfill | about 1 | [1.03 to 1.07](load-roofline.md#a-lone-bridge), and 1.16 on `wan` when a fifth of the peers are `clog` |
| the size of one copy of everything, over [`witness_bytes`](../docs/larchain.md#statistics) | 1.35 | [1.32](first-release-at-scale.md#churn-at-real-weight), in the first release's folders |
