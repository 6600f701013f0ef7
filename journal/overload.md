# Retries that fed an overload

## The problem

In simulation, where computing is free, the reference load gave a p99 of about 600 ms. The first run on 500 real processes at 500
requests a second refused nine requests in ten. One 32-core machine has to be all of the peers, all of the clients and the emulated
network, and that takes about 26 cores. Of six alternating runs of `091bbb6` and `b6280f1` (1,000 blocks, no liars), the one during which
other tenants took no CPU gave 214 and 614 ms. The other five refused 85 to 92%.

Running short of CPU should cost time in proportion, and it cost everything. A search that heard nothing for 800 ms doubled its width, up
to 88 hosts, and each of its probes was sent six times. So once packets ran late, each request cost about twenty times as much.

## What changed (`35d23e0`)

- A search widens only after a round in which somebody answered. Silence from all is no evidence that the holders lie further out.
- While every answer takes over 400 ms, rounds lengthen to 3.2 s.
- Each lab peer gets one core. A profile had 21% of all CPU in Go's scheduler and 12% in its monitor thread, against 12% in verification.

| 500 processes, 500 requests/s, 400 blocks, no liars | seed 111 | 112 | 113 |
| --- | --- | --- | --- |
| `091bbb6`: refused; CPU-seconds lost to other tenants | 85%; 225 | 75%; 144 | 80%; 166 |
| `35d23e0`: the same | 63%; 183 | 51%; 103 | none, p99 656 ms; 36 |

That is better and not cured. The load is open-loop, and a refused request has still used its CPU, so a machine that is short stays
short. The later runs on one machine are therefore at 250 requests a second.

I had assumed that probes were free. A trace asks about 32 peers, each of which wakes up and does an X25519, and in a lab on one machine
that costs more than the trace. On a real network it is spread over 32 machines. Asking the nearest few first, and the rest after a short delay,
is the next thing to try.

The whole reference workload (10,000 blocks, liars, churn, 500 requests a second for 3 minutes, seed 501) was then run once at `f39387d`,
beside one simulation that took two cores for part of the time. It refused 94% of requests. No answer was wrong and no block was lost.

## It was the waking, not the probes

I was wrong about the probes. A profile of the whole machine at 150 requests a second (`perf record` on 16 cores, `9f7c46b`) had 6.8 cores busy, and
X25519 was a twentieth of that. A third was Go's scheduler and its monitor thread, and a fifth was the emulated network's
sending and receiving, one datagram to a system call. Each peer held its own packets back, so it woke on every millisecond in which one was due,
which a real peer never does. The lab was mostly measuring itself.

- A peer's socket now sends at once, in trains, and stamps each datagram with the time that it has still to travel. The clients' process, which is
  awake anyway, holds packets in both directions (`90655e4`). The stamp is a length of time and not an instant, so machines need no common clock.
  A packet that is read late could then be passed by the next, so the receiver keeps each sender's order.
- The transport's system calls [no longer wake the monitor thread](waking.md).

| 500 processes on 16 cores, liars and churn | cores busy | a peer's CPU | p50 / p99 |
| --- | --- | --- | --- |
| 150 requests/s, before | 6.8 | 1.31% | 210 / 627 ms |
| 150 requests/s, with both, and the first gains in replay | 4.9 | 0.77% | 209 / 629 ms |
| 500 requests/s, 2,000 blocks, a few commits later | 11.3 | 1.41% | 215 / 619 ms |

One run each. The latency did not move, so the new shaper flatters nothing. Staggering the probes was not built: it would trade
latency for a twentieth of the CPU.

**The collapse is further off, and still there.** While other work filled the rest of the machine, two more runs at 500 requests a second on 16 threads,
both with a growing chain, refused 33 and 68%. The second fell behind in its first seconds, when every client is new and copies a table. Searches no longer widened:
a request asked 40 to 50 peers, against 30. But each unanswered probe is sent about five times in 5 s. Repeating a raced probe only once was considered, and not
built: it would cost a client on a lossy line most of its tries. With the whole machine, the reference workload ran on three seeds with nothing refused.

## A fetch that gets cheaper

**Decision.** A fetch that meets a queue, or whose own process waits for a processor, asks three hosts in place of thirteen, repeats few probes and
hedges late. Those rules were [replaced](fetch-planner.md).

The collapse reproduces in a minute and a half. Run this under `taskset` on three threads, with `settle_s` 1 and `load_settle_s` 15:

    tracewell lab generate --out w --seed 31 --peers 100 --blocks 100 --clients 2000 --rate 200 --duration 36s

Clients are ten times the rate. The rest of the machine was busy, and by varying amounts, so only runs side by side compare well. A profile of a collapsed run had
no one hot spot: the three threads went on probes and their answers, at a few hundred microseconds each. So "a twentieth" above was right about X25519 and
wrong about probes, whose cost is the waking.

| share refused, and warm p99; each row on top of the last | 130 a second | 200 | 300 |
| --- | --- | --- | --- |
| `b083fb2`, two runs at 130 | 85%, 82% | 96% | |
| hedges and timers wait out the lateness of the last three replies; three hosts through a known queue | 0; 1.6 s and 5.3 s | 73%, 65% | |
| only replies on warm paths count | 0.2%; 8.6 s | 85% | |
| the first round's probes share the budget of repeats, as a bug had kept them from doing | 0; 3.0 s | 83% | |
| **a process that waits 2 ms for a processor, three times running, assumes 500 ms of queue** (`54a2b0b`) | | **0; 2.5 s** | 0, 0, 72%; 2.9 and 3.4 s |
| in place of that, a queue of 50 times the wait (`ce41817`) | | | 38% |

Learning from replies was not enough. A client asks once in 20 s, so it has sent its thirteen probes before it can know anything, and those alone fill the machine.
The wait for a processor is known before the first packet. I chose the fixed 500 ms over the graded one on one run against two. The third run at 300 later showed
that this rate is on the edge, so that choice is weakly founded.

| side by side, on new seeds | `4ae6420` | `ba0025a` |
| --- | --- | --- |
| 130 a second: refused; warm p50 / p99 | 0; 218 / 1,087 ms | 0; 208 / 654 ms |
| 200 a second | 94% | 0; 632 / 2,253 ms |
| 300 a second, four runs, not side by side | | 0, 0, 81%, 83%; p99 3.0 and 3.3 s |
| 450 a second | | 96% |

**The collapse is about twice as far off, and still there.** Once the queue passes the second for which the other probes are held back, they go out too. Taking 2 s for the queue
until something has answered (`experiments/variants/starved-patience.patch`) refused 0, 0, 0 and 0.1% at 300, and 85% at 450. But its p99 was 3.5 to 7.1 s, and a process that is busy
for a moment would wait 3.3 s for three dead hosts. It was not kept. A limit on fetches shared by all clients of a process would end the collapse in the lab. It was not built:
real clients share no process, so it would only flatter the lab.

### Late first packets are no queue

The second row counted every reply. With `first_packet_s` 3, in a simulation of 1,000 peers, that narrowed searches which needed to be wide: the p99 of first requests went from 6.6 to 8.2 s.
Counting only peers that had answered in the last 20 s mended it. Simulated with 500 peers, `head_start`, and 3,567 requests a run:

| p99 in ms, warm and first | `4ae6420` | after |
| --- | --- | --- |
| `wan`, seed 42 | 477, 792 | 507, 883 |
| `wan`, seed 43 | 545, 844 | 570, 921 |
| first packets of up to 3 s (`54a2b0b`); nothing refused | 3,820, 6,204 | 4,065, 6,363 |

So a healthy network pays up to 30 ms at p99, which is about what two runs of one seed differ by. Two real runs at 40 a second, with the clients on one processor, gave 634 against 693 and
504 against 483. A first request pays 25 ms in the median, and that is the next change.

### Sixteen bootstrap peers

At the design load, 2,000 new clients start in each of the first seconds. Each asked six of the 16 entries, kept them as near peers, and copied part of its table from them. On paper that is
750 asks and up to 10 MB a second for each entry. A client now asks three, and takes nothing else from them. The lab also lists up to 32 in a large network. None of this was measured at that size.

### What a healthy network pays

The 30 ms above was noise. Two simulations of the same code and seed differed by 10 and 13 ms at p99. In a test of remote clients alone ([racing.md](racing.md#a-drip-that-kept-its-share)),
turning off the backlog, the late hedges, the budget of repeats and the sparing of bootstrap peers moved p96 from 565 to 563 ms, over six seeds. The lab gave 497 and 553 ms before `ce41817`, and 510 to 545 after.

The cost to first requests is real, and is in the median: 314 against 337 ms. It comes of asking three bootstrap peers, of which none may be near. The second three are now
asked after 50 ms, not 300, so an entry gets at most twice the asks. A starved client waits 800 ms, as before. On five new seeds, first requests went from 341 to 329 ms
in the median, and from 858 to 822 at p99, together with the planner's changes. Asking six at once gained 40 ms for remote clients against 26, but always doubles the load.

The overload's gains were checked only roughly, since other work came and went on the same threads. A first version also shed a spread item's clients at 40 ms, and gave a starved client 550 ms. It refused 62, 67 and 97% beside
the old code's 31, 40 and 0%, though some of those threads were probably shared. In a second batch all six variants refused 79 to 90%, the old code too. Both changes were taken back, unproved. Then, at 120 a second on three threads:

| warm p99, ms; nothing refused | before | `b2a6747` |
| --- | --- | --- |
| seed 304 | 2,130, 2,266 | 2,445 |
| seed 305 | 2,124 | 2,433 |
| seed 306, threads swapped | 2,053 | 1,800 |

Three more runs of seed 304, on threads where other work was seen, refused 94%: two new and one old. The final code was not run at 200 a second.
