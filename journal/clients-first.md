# Clients first on a busy core

**Decision.** A peer has one Go processor while it rests. It checks one block at a time, on a second processor, in a thread that any other displaces (`base/background`).

## The problem

On [a tenth of the full test](the-new-load-on-many-machines.md), the median trace went from 211 to 285 ms when repair began. Serving reads was under 5% of the peers' time.
The transport's queue ranks requests, but a read waits before it gets there:

- With one processor that is busy, Go looks at the socket only every 10 ms, and then runs goroutines in turns of 10 ms.
- The kernel takes 20 peers for equals, whatever each is doing.

## Options

`experiments/priority` has 20 stand-in processes on one core. They check blocks of 6 ms in bursts, and answer requests that take 0.5 ms. Each row is one run of 12 s, on Linux 7.3 at 250 Hz. The bursts are random, so the loads differ.

| way | load, % | p50, ms | p90 | p99 |
| --- | --- | --- | --- | --- |
| three blocks at a time, on one processor | 69 | 0.7 | 10.9 | 88 |
| the same on two processors | 89 | 0.9 | 52 | 204 |
| one block at a time | 81 | 0.8 | 16.2 | 40 |
| one, with `sched_yield` each millisecond | 78 | 1.2 | 15.3 | 27 |
| one, with a short sleep each millisecond | 83 | 1.8 | 10.6 | 28 |
| one, on two processors | 72 | 0.7 | 3.7 | 21 |
| **the same, as `SCHED_BATCH` with a slice of 10 ms** | 64 | 0.6 | 1.2 | 5.6 |
| the same, as `SCHED_IDLE` | 85 | 0.6 | 1.1 | 7.5 |

`SCHED_IDLE` did as well under more load, but a thread cannot leave it without privilege. Beside a busy program it would also starve a rescue, and the collector, which waits for every thread. A batch thread keeps its share of the core.

Pacing repair by the machine's lateness was not built. On the tenth, repair already needs nearly all of its five minutes.

## What it costs and gains elsewhere

- **One processor at rest** spares the waking of a second thread for each packet. With [the other changes of that day](cost-of-rest.md), peers' time for a gateway's trace fell from 1,349 to 1,044 µs, in one run on four cores.
- **A backfill** of 8 machines on two cores took 87 s with the second processor, and 64 s without. That is one run, and most of the difference was in its last items. To be safe, a backfill on a lone core gives way only while clients are asking.
- **On a tenth of the full test,** at `df4c2f09`, waits outside the partition were 178 / 788 ms, against a must of 180 / 620. Many other changes were in that run. The median still rose to 220 to 300 ms while repair took half of each core, so the stand-ins promise more than peers gain.
- Only the checking of blocks gives way. Repair's planner, summaries, audits and the scrub do not.
- If `GOMAXPROCS` is 1, as for the lab's peers on a large machine, only the first step applies: one block at a time.
