# Making twelve simulated hours affordable

## The problem

Ten simulated minutes of 300 peers (15% churn an hour, 20% `forget`) took 194 s and 252 s of CPU, load
included. At that pace twelve hours take about four. The profile was flat: answering calls 20%, repair's
planning 19%, receiving 12%, allocation 11%. The shaped network's deliveries were 3%.

The run used 1.3 cores of 32. A `testing/synctest` bubble advances its clock only when every goroutine is
blocked, so each distinct instant runs alone. Packets already moved on whole milliseconds, but 300 quiet peers
send only a few in each, and their timers fire at random nanoseconds.

## Options tried

The same workload, after its first minute. The machine was shared, at a load of 70 to 160, so the wall times
are rough, and the last row changes three things at once. All have `GOGC=400`.

| packets move every | upkeep timers | wall time for 30 simulated seconds | CPU time |
| --- | --- | --- | --- |
| 1 ms | at random | 7 to 10 s | 7 to 10 s |
| 50 ms | at random | 3 to 5 s | 5 to 6 s |
| 100 ms | on a 100 ms beat; `GOMAXPROCS=12` | 1.8 s | 4.4 s |

## The choice

Both. `-tick` coarsens the network for a long run. It adds up to a tick to every delay, which makes repair's
job a little harder, never easier, and makes latencies meaningless, so the default stays 1 ms. `internal/beat`
rounds upkeep timers up to the beat in the product itself, where it also merges a peer's wake-ups.

Rounding every timer by patching the standard library's `time` was considered and not tried: it would also have
moved retransmissions and hedges, and the simulation would no longer run the product as built.

## The twelve hours

`long/twelve-hours`, seed 11, with `-tick 100ms`: 300 peers, 2,000 blocks at a twentieth of full size, 15% churn
an hour, 20% `forget`, no bridge. Its last request then fell at 11 h 59 min; one at 12 h has been added since. The
machine's load was mostly between 70 and 400.

| | blocks lost | fewest copies | mean copies | refused of 474 | wrong | wall time |
| --- | --- | --- | --- | --- | --- | --- |
| as built | 0 | 8 | 10.6 | 0 | 0 | 51 min, 92 min of CPU |
| repair off | 679 | 0 | 1.2 | 49 | 0 | 33 min |

The first run had the beat compiled in by an overlay, before the product took it up, and the second was built
from the tree 19 minutes later. With repair off, 1,514 blocks also lost a locator. Upkeep was 9.3 kbit/s a peer,
at 1.6 MB a peer.

    go test ./workloads -run Simulate -v -timeout 0 -args -workload long/twelve-hours -tick 100ms
    go test ./workloads -run Planted/repair-off -v -timeout 0 -args -plant-workload long/twelve-hours -tick 100ms

So twelve hours take most of an hour on a busy machine, not minutes. What is left is the peers' own idle work,
about 0.4 ms of CPU for each peer and second, spread over pings, table copies, audits and planning.
