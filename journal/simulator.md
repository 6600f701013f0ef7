# A simulation that uses many cores, or gives the same run twice

## The problem

Every change to the read path is judged in simulation, and 9,000 requests among 500 peers took 7 minutes. Given four cores it used 1.8.
A failing seed could not be run again, so faults that showed once in four runs ended as "not traced".

A profile showed two causes in Go's `testing/synctest`, and none in the lab:

- The clock steps to each timer's own nanosecond. Packets move on whole milliseconds, but the product's timers have jitter and pacing, so most steps run one goroutine.
- After any `Reset`, the runtime scans every timer in the bubble. That was the top entry, 45 of 743 CPU-seconds, and all of it serial. It grows with the square of the network.

## Options

| option | verdict |
| --- | --- |
| Pass a clock to every package, and drive the product from one event loop | The real thing for planners, which have it. For whole peers it means no goroutines, so not the code that users run. Not tried |
| Round the product's own timers | Code that serves only the lab. Not tried |
| A longer network tick | It exists, and adds to every delay, so it is of no use for latency |
| Change the runtime for this one build, with `go test -overlay` | **Kept**: `internal/lab/simruntime`, about 20 insertions and 90 new lines. It fails with a message on a Go whose source has moved, and plain `go test` still works |

The clock now moves in whole milliseconds, which is what a Go timer does on Linux anyway. Each timer knows its place in the heap, so a reset moves one.

## What it gains

The quick workload of docs/lab.md at `6a62b93`, with `GOMAXPROCS=4`, one run each. The machine was shared, and busier for the stock run, and the other had `GOGC=300`.
So the wall times are only a rough guide, and I did not time the two changes apart.

| runtime | wall | CPU | warm p50 / p99 | first p50 / p99 | peers asked; KB |
| --- | --- | --- | --- | --- | --- |
| Go's own | 274 s | 367 s | 202 / 539 | 327 / 868 | 36.2; 204 |
| changed | 162 s | 341 s | 202 / 515 | 327 / 844 | 36.2; 204 |

The results agree within the noise of 2,647 samples. 20,000 peers, with 6,370 requests in 42 s, took 43 CPU-minutes and 35 GB, and 15 minutes on up to six cores at low priority.

I expected far more. With the timers gone the profile is flat, and it is the product's: audits and their replays about a third, repair's planning 13%, the
clients' own replays 8%, X25519 6%. Caching replays or key agreements across simulated peers would save perhaps a fifth, and would need hooks in the verifier and the transport. Not done.

## The same run for the same seed

With `-repeatable`, the same overlay also removes each source of chance:

| source | change |
| --- | --- |
| threads | `GOMAXPROCS=1`; no preemption, and no hand-off during a system call |
| the collector | runs only between steps of the clock |
| the global run queue | is read only when the local one is empty, and not at every 61st switch |
| map order, `select`, ties between timers, `math/rand/v2` | one seeded stream |
| hash seeds | fixed |
| keys and nonces | `testing/cryptotest` |

That was enough for `small/processes`, whose two histories `TestASeedGivesTheSameRun` requires to be equal byte for byte.
It was not for `small/tip`, whose runs parted after 89 simulated seconds. So the overlay also keeps pools from being emptied, and ends a
context's children in order of age, where Go ranges over a map of pointers. Then two runs of three were equal, and with repair's last map of pointers gone, three of three.

`small/churn` and `small/disks` still differed each time. Two more changes, made together, gave three equal runs of each: the scavenger never runs, since it took a place in the
run queue, and a `netip.Addr` points to a static family, since maps hash that pointer.

At the end, all 14 small workloads ran twice, in one process each time, and **12 were equal**. `attrition` parted after 5 simulated minutes, and `churn` at the order of two receipts
in one millisecond. I have not found that cause.

The other limits: the same binary and flags, and one core. Ranging over a large map whose keys are pointers follows addresses, which nothing here fixes.
A run with `-repeatable` is one ordering, and says nothing about data races.
