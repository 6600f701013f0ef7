# Earlier figures

These are of `3a03fd5a` and of earlier builds. They include cases that were not measured again. [performance.md](../docs/performance.md) has the current ones. Figures that miss a target are in bold.

## On real processes

    tracewell lab generate --out w --seed 9601 --blocks 500 --clients 3000 --rate 200 --duration 50s --settle 5s
    tracewell lab run w --out o     # with load_settle_s 60 in w/scenario.json

That is a shortened [reference workload](../docs/lab.md): 500 peers, and 100% churn an hour. The traffic begins under two minutes after the start, when an item has 1 or 2 mirrors of the usual 4.
It ran on a machine of its own with 32 AMD EPYC threads, on seeds 9601 to 9603. The third release ran on 20 threads of a like machine, not in turns with these runs.
Neither refused a stored transaction or lost a block. A must with × is a share of that release's figure.

| | must | measured | the third release |
| --- | --- | --- | --- |
| warm p50, ms | 0.75× | 126, 118, 121 | 207, 201, 205 |
| warm p99, ms | 0.8× | **619**, 416, 517 | 769, 605, 660 |
| a client's first request, p50 | | 233, 219, 230 | 323, 295, 301 |
| its p99 | | 813, 558, 621 | 1,013, 761, 801 |
| peers asked for one trace | 9 | 8.3, 7.1, 7.7 | 10.4, 10.3, 10.5 |
| KB that peers send for one trace | 1.2× | 191, 174, 194 | 160, 147, 168 |
| a peer's CPU, % of a core | | 2.58, 1.75, 2.22 | 1.90, 1.68, 1.91 |
| the worst peer's memory, MB | 60 | 54, 54, **62** | 46, 46, 47 |

**In turns with the release on those 20 threads, a slightly earlier build overloaded the machine, and refused 46%, 42% and 11% of requests.** That is [the known issue](../README.md#known-issues) `newcomer-rush`.

[four-sites.md](four-sites.md) has a run of the first two releases, with no liars.

## Simulated

    tracewell lab generate --out w --peers 500 --blocks 200 --head-start 100s --settle 0s --clients 1500 --rate 100 --duration 60s --seed 9701
    go run ./test/workloads/simulate -workload $PWD/w

`experiments/readpath/rows` runs each case. The seeds are 9701 to 9703, and a cell with fewer figures has the first ones. A pair of figures is p50 / p99, in ms.
No stored transaction was refused. The runs with deaths ended before their repair did, with an item at 3 or 4 copies.

| case | must | aim | measured | the third release |
| --- | --- | --- | --- | --- |
| warm | 110 / 290 | 100 / 220 | 106 / 228, 106 / 243, 108 / 210 | 178 / 295, 178 / 314 |
| a client's first request | 256 / 440 | 200 / 330 | 216 / 379, 200 / 422, 202 / 385 | 277 / 431, 261 / 482 |
| no mirrors | 125 / 450 | 110 / 320 | 121 / 329, 116 / 373, 112 / 337 | 193 / 531, 194 / 589 |
| the 30 s after a fifth of the hosts die | 130 / 400 | 110 / 300 | 110 / 296, 125 / **407**, 115 / 345 | |
| all liars are `sly` | 135 / 480 | 120 / 380 | 111 / 294, 117 / 337, 115 / 282 | |
| a transaction with half of all traffic | p99 700 | | 141 / 312 | |
| every notary is dead | the release's warm row | | 152 / 292 | |
| every notary lies | | | 154 / 301 | |

| cost of one trace | must | aim | measured | the third release |
| --- | --- | --- | --- | --- |
| peers asked | 9 | 6 | 5.8, 5.5, 5.2 | 8.5, 8.4 |
| the same with dead notaries | 9 | | 8.8 | |
| KB that peers send | 1.2× | 1× | 155, 167, 155 | 148, 158 |
| the same with no mirrors | 1.2× | 1× | 164, 176, 162 | 160, 170 |
| the same with lying notaries | 1.2× | | **241** | |

[certificates.md](certificates.md), [near-holders.md](near-holders.md) and [failed-pushes.md](failed-pushes.md) have what each step gains, and what is in the slowest 1%.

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

`cd experiments && go run ./readpath -clients 400 -seed 9701` runs the product's clients, reads and transport among 20,000 modelled peers. A warm trace asks 4.7 peers.
The seeds are 9701 to 9703, and the third release's were 9301 to 9303.

| p50 / p99, ms | must | measured | the third release | further flags |
| --- | --- | --- | --- | --- |
| warm | 110 / 290 | 101 / 254, 98 / 233, 101 / 230 | 187 / 338, 184 / 333, 184 / 338 | |
| a client's first request | 256 / 440 | 213 / 435, 200 / 402, 212 / 409 | | |
| no mirrors | 125 / 450 | 110 / 346, 104 / 366, 110 / 370 | | `-mirrors=false` |
| a fifth of the hosts dead | 130 / 400 | 113 / 359, 110 / 360, 113 / **414** | 194 / 506, 189 / 409, 188 / 438 | `-dead 0.2` |
| all liars `sly` | 135 / 480 | 113 / 365, 110 / 348, 114 / 336 | 211 / 581, 212 / 517, 204 / 510 | `-sly` |
| the command line's sixth to eleventh runs, 30 minutes apart, without the time to start | 130 / 350 | 110 / 314, 110 / 313, 110 / 297 | | `-command 30m -aged 5 -traces 6 -dead 0.075` |

The whole lab was last simulated at this size for the second release, in about two hours of CPU and up to 50 GB. A client's saved state was then 398 KB, and the must is 500.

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
| upkeep and repair time at 1.35 GB a peer and 15% churn | 1.25 Mbit/s; 5 min | [on 34 machines](../docs/scale.md) |

### Overload

*Goodput* is the traces a second that are answered. A network's *capacity* is the load at which that peaks.

| measure | must | measured |
| --- | --- | --- |
| goodput at 3 and 10 times capacity, over the peak, when uplinks are the limit | 85%, 60% | [97, 98% and 99, 100%](bugs/late-locators-add-load.md) for 48 simulated peers. If a fifth die then, [the second release](overload-curve.md#when-uplinks-are-the-limit) had **79 to 84%** and 77 to 88% |
| the useful share of those uplinks | 75% | 78 to 85% |
| back to normal after that load | 3 s | **4, 4 s** |
| goodput at 2 to 2.5 and 7 to 8 times capacity, when 12 peers share a core | 85% at 3, 60% at 10 | [98, 99, 100% and 100, 100, 80%](bugs/late-locators-add-load.md), and back to normal after 1, 2, 2 s |
| traces a second for that core, over the first release's | 2.5 | [7.6, 6.1, 7.2](overload-curve.md#when-the-processor-is-the-limit): 2,576 to 2,880 a second |

`cd experiments && go run ./overload` plots goodput and p99 against the offered load. Here, 12 peers had half a core, and 48 on 15 machines had 5 Mbit/s each:

![Goodput and p99 against offered load](../docs/images/overload.svg)

### Processor time

    cd experiments && go run ./gatewaycpu -peers 40 -settle 225s -passes 6 -seed 9601 OLD NEW
    experiments/tracecpu/run . 400 9501
    experiments/rest/run tracewell 500 1 9411

Each ran on a machine of its own, on that seed and the next two, in turns with the third release. Both programs were built with `CGO_ENABLED=0`.
[fewer-wakings.md](fewer-wakings.md) and [cost-of-rest.md](cost-of-rest.md) say where the time goes.

| | must | measured | the third release |
| --- | --- | --- | --- |
| peers' CPU for a busy gateway's trace, ms | 0.7× | 0.62, 0.67, 0.71 | 1.58, 1.63, 1.76 |
| for a light client's, among liars and with the emulated network's own work | 0.7× | **7.3**, **7.5**, **5.5** | 8.8, 9.2, 7.2 |
| a gateway's CPU for a trace | 0.8× | **1.78**, **1.91**, **2.05** | 2.06, 2.18, 2.31 |
| a peer among 500 with liars, four minutes after a load: % of a core | 0.5× | **0.22**, **0.21**, **0.25** | 0.42, 0.39, 0.42 |
| what it sends, kbit/s | 0.5× | 17, 17, 19 | 51, 48, 52 |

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
| the size of one copy of everything, over [`witness_bytes`](../docs/larchain.md) | 1.35 | [1.32](first-release-at-scale.md#churn-at-real-weight), in the first release's folders |
