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
