# Waking fewer peers for a trace

**Decision.** A client defers its probes behind a push, or behind a near holder that has just served it. A usual certified reply takes an ask and a done, and no pull.
A gateway has a steady heap, and grows a request's stacks once. [earlier-figures.md](earlier-figures.md#processor-time) has the figures beside the third release.

## The problem

A trace cost peers 0.76 to 1.12 times what it cost in the third release, and a gateway 1.01 to 1.08. The musts are 0.7 and 0.8.

In a profile of 40 peers under a gateway, no function of the product had over 3%. A read whose own work is 5 µs took about 180, probably because a sleeping process has nothing left in the processor's caches.
The machine has no hardware counters to show that. So the roofline is a count of wakings.

| for a gateway's trace | share of 1,290 µs | floor, µs |
| --- | --- | --- |
| reading, checking, sealing and sending 100 KB, with spares | 15% | 150 |
| seven wakings: Go's scheduler, the poller and the socket | 26% | |
| six requests: token, queue, index, proof, key and a short reply | 48% | |
| upkeep meanwhile, and the collector | 11% | |

Two requests and a done are the least that the protocol allows. At this machine's price for a waking, that is about 500 µs.

## What each change gains by itself

The first table is from `gatewaycpu`, with rivals in turns on one devnet of a busy machine, one run each. Two copies of a build differ by up to 4% there.

| change | the gateway, µs | its peers, µs |
| --- | --- | --- |
| **no probes behind a holder that has just served** | 1,877 to 1,742 | 1,118 to 648 |
| **a request's stacks grow once**, to 16 KB | 2,070 to 2,053 | |
| **timers may be 1 ms late** | 2,070 to 2,075 | |
| those two, with 32 KB for a replay and **a steady heap** of 64 MB; of 128 MB. 80 is kept | 1,797 to 1,688; 1,733 | |
| huge pages on top of those; not kept | 1,703; 1,673 | |

A smaller copy of a block for each report of progress, ranking the cache of code less often, and one reading of the clock for a train were each about 1% of the profile. They were not timed apart.

The second is from `experiments/readpath` with 20,000 modelled peers, on seeds 62 and 63. Cells are p50 / p99 in ms, and peers asked.

| | before | **no probes behind a push** |
| --- | --- | --- |
| warm | 101 / 248, 100 / 255; 6.3 | 101 / 249, 100 / 257; 4.7 |
| no mirrors | 108 / 391, 108 / 397; 6.4 | 108 / 388, 108 / 395; 4.9 |
| a fifth dead | 112 / 357, 112 / 352; 8.0 | 112 / 360, 112 / 358; 7.3 |
| all liars `sly` | 120 / 357, 118 / 383; 8.5 | 120 / 360, 118 / 384; 8.0 |

Deferring probes for clients that have met failures too asked 6.0 with a fifth dead, for 7 ms more at the p99 on seed 5. The p99 matters more, so those clients still probe.
Without the first pull and the repeated dones, a client sent 183 datagrams in 11 traces, and not 207.
Twelve busy clients among 100 simulated peers went from 104 / 416 and 6.2 asked to 108 / 385 and 4.3, in one run. A lone carrier that is itself the pusher passes nothing on, which may be the 4 ms.

On real processes the gain for light clients is smaller, and was not isolated: two pairs of runs on a disturbed machine gave 9.1 to 14.0 ms, and 13.2 to 10.8. Clients there are young, so most are unsure of their place or have met a liar, and still probe.

## Why real processes gained less than simulations

On 200 real peers with no mirrors, the median had been 163 to 176 ms, where simulations gave 119. I suspected certificates, pacing and timers. But one workload gave 146 / 426 on real processes, and 137 / 464 when simulated.
The rest is the workload: simulations had a head start, and real runs began before peers knew their places. A client kept that first table for 20 minutes.

| the client's first trace | its later p50, ms | peers asked | KB |
| --- | --- | --- | --- |
| in the first 15 s, when under 65% of hinted round trips were right | 165 | 11.9 | 254 |
| from 15 to 30 s | 143 | 10.3 | 218 |
| from 30 to 90 s | 124 to 135 | 8.0 | 164 to 197 |

A client now copies its table again when its own round trips contradict the hints.

## What the lab's count of delay hides

The lab holds a packet from when the kernel took it, and the third release's lab from when the process read it. Both rules ran at once, with 100 peers each and ten busy loops on the same ten cores.
The old rule is `now+hold` in `netsim.Conn.drain`.

| seed; packets' lateness at the p99 | from the kernel | from the read |
| --- | --- | --- |
| 9501; under 32 ms | 120 / 374 | 127 / 383 |
| 9502; under 32 ms | 114 / 346 | 117 / 338 |
| 9503; under 8 ms | 110 / 410 | 110 / 452 |

So today's rule takes up to 7 ms off the median there. At the p99, 2,000 traces cannot tell it from noise. A machine that is later than that was not tried.

## What failed

- **Huge pages for a peer's code** gained nothing. For its heap they saved 12% in one run, but would make all of the heap resident.
- **Dropping stopped timers.** Go only marks a stopped timer, so each answered call wakes its caller once more. In a small program, dropping them cut context switches from 664 to 438.
  [On peers](../experiments/tracecpu/stopped-timers.patch) it seemed to save 8%, and nothing once the two devnets had swapped builds.
- **A probe also brings a token.** Without one, and with no certificate, the next read took a round trip more. A test caught that, and such probes are not deferred.
- **The lab was in its own measure.** To explain a slow request it asks up to hundreds of peers through their pipes, which was 8% of all their time. `experiments/tracecpu` leaves that out, for both builds.

## What is left

- Verifying and replaying are half of a gateway's time, and HTTP a tenth. Sixteen lanes of SHA-256 would need about 16 paths at once, and a transaction has about five.
- **A crowd of new clients on too few cores.** A first request asks about 50 peers. Once the cores that clients and peers share are saturated, warm traces ask 30 and more, and the run does not recover.
  [earlier-figures.md](earlier-figures.md#on-real-processes) has the runs, of `3cf4a30e` on 20 threads and `2e5b15fb` on 32. Another lab and two idle devnets shared the machine in the first.
  It is a regression: `1290f329` alone on 20 threads took 124 / 502 on seed 9601, and refused none. Early in the traffic it used 6.5 cores outside the kernel, where `2e5b15fb` used 10 to 14.
  With 150 peers and 50 requests a second on four cores, both were saturated, and their medians were 144 and 2,698 ms, one run each.
  In that profile of the new build, a second fetch that `Locate` starts beside the first took 6% of the clients' time, and peers spent twice the share on reads. The cause was not traced, and deferred probes are not cleared.
