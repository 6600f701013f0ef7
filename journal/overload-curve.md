# The overload curve, measured

**Decision.** A peer's threshold for shedding stays at 10 ms. Goodput holds past capacity. With uplinks as the limit, the return to normal **misses** its 3 s.

[peer-cpu.md](peer-cpu.md) has the mechanism's first form. Since then an overloaded peer keeps one new trace waiting and turns hedges away, a client has a debt that bounds what it asks,
and repeats that waited in the socket are dropped. Their gains were not recorded one by one. Together they took the share at ten times from 5 to 27% to the figures below.

## When the processor is the limit

    cd experiments && go run ./overload -limits cpu -step 4s -cpu-capacity 2500 -seed 8301
    go run ./overload -limits cpu -step 4s -cpu-capacity 400 -seed 8301 -program FIRST_RELEASE

`853178c` and `b6ef0fa` in turns, on seeds 8301 to 8303, on a machine of their own with 32 AMD EPYC threads. No answer was wrong, no block was lost, and no honest peer was banned.

| | must; aim | today | a fifth die at 3 times | the first release |
| --- | --- | --- | --- | --- |
| peak traces a second, for the one core | 2.5; 5 times | 2,880, 2,678, 2,576 | 3,048, 2,568, 3,120 | 377, 437, 360 |
| share of it at 2.4 to 3.3 times | 85%; 95% | 92, **76**, 100% | 100, 100, 96% | 45, 43, 41% |
| at 8 to 11 times | 60%; 80% | 73, **20**, 86% | 86, 96, 100% | 53, 43, 38% |
| p99 of the answered then, s | | 1.6, 6.9, 1.6 | 1.8, 1.7, 1.9 | 10 |
| back to normal after, s | 3 | 2, **4**, 2 | 2, 3, 1 | 4 |

- In the second round the host kept the machine's threads waiting for 66 s in all, against 1 s in the others, and the lab sent its requests 2.2 s late. That is the likely cause of the misses. The round was not repeated.
- The lab was 60 to 480 ms late at the top step of the other runs.
- With `strangers.patch`, so that peers agree on a key for each call, two runs peaked at 2,644 and 2,440, and kept 96 and 95% at 8 times.

A trace so costs the peers 0.35 to 0.39 ms, where the roofline was put at 0.4. That is past capacity, where clients do not hedge. In a profile there, sending is 22% of the peers' time, the store with the building of replies 24%,
receiving 16%, and sealing 8%. Nothing stood out, so I tuned no further.

Just under the peak, hedges and "busy" waste the most, and up to a fifth of the requests are refused. I guessed that first asks were shed too soon. On half a core, in the runs that the host left alone:

| a first ask is shed after | peak | at 1.3 to 1.5 times | at 13 to 15 times |
| --- | --- | --- | --- |
| **10 ms**, kept | 1,050, 1,102 | 84, 78% | 97, 91% |
| 25 ms | 960, 1,050 | 79, 91% | 85, 89% |
| 50 ms | 954, 1,006 | 93, 84% | 65, 82% |

Calling a peer overloaded only when half of its asks are late gained nothing either, in one noisy run. With a quarter of a core, the 12 peers never got past their start: 1,000 new clients and the audits that follow a load took all of it. That was not traced further.

## When uplinks are the limit

    go run ./overload -limits uplinks -uplinks-capacity 300 -step 10s -seed 8107

That is 48 peers at 5 Mbit/s. The simulations are of `853178c`, on seeds 8107 to 8112. *Useful* is the bytes that answered requests have verified, over what the live peers' lines could carry; headers leave 94%.

| | must; aim | simulated | a fifth die at 3 times | on 15 machines | there, a fifth die |
| --- | --- | --- | --- | --- | --- |
| peak traces a second | | 257, 277, 320 | 257, 248, 247 | 290 | 261 |
| share of it at 3 times | 85%; 95% | 95, 96, 100% | **79, 81, 79%** | 100% | **84%** |
| at 10 times | 60%; 80% | 100, 100, 97% | 81, 88, 80% | 98% | 77% |
| useful, at those two steps | 75%; 90% | 87 to 90% | 81 to 85% | | |
| back to normal after, s | 3 | **5, 4**, 3 | **5, 9, 5** | **4** | **5** |

After the deaths only four fifths of the lines are left, so about 80% is all that they can carry. No answer was wrong and no honest peer was banned, and no simulation lost a block.
The machines had one core each, and ran `eb1145c` by [the steps for several machines](../docs/scale.md#run-it-on-your-machines), on a workload of `--variant overload`. They were stopped just before their sweep,
so **their copies were not counted**. The curve with the processor as the limit has not run on separate machines.

### The return to normal

Normal means that nothing is refused, and that the median is under twice that of the lightest load. In the third second after the load's end, 88 to 98% are answered, and from the sixth all are.
Searches that began in the overload run on for seconds, and a client's strain lasts 5 s, so one queue that it meets can bring its refusals back.

| change, on seed 8104 with a fifth dead | goodput at 3 and 10 times | back to normal, s |
| --- | --- | --- |
| none | 83, 84% | 5 |
| an overload starts anew after 2 s with no canary's answer; not kept | 82, 81% | 7 |
| **a search that is turned away ends for as long as new ones are rationed** | 88, 89% | 5 |
| that, and one calm canary does not end the rationing; not kept | 84, 90% | 5 |
| that, and a lower debt is enough; not kept | 83, 85% | 7 |
| **the second change, and a client that has paused for 2 s owes nothing** | 92, 90% | 6, with refusals until 4 |

Each is one run. The last rule was then narrowed to pass a test, and **shows no gain on the new seeds**: three runs before both changes, on other seeds, took 2, 3 and 3 s.

## Controllers and constants

The first release had 25 controllers for congestion or overload in its core. On the path of a read there are now seven: a reply's window, the downlink, [the breaker](one-bottleneck.md), the uplink,
its yielding to other programs, a peer's queue, and a client's strain. Those of repair, the bridge and the gateway were not counted again.

| named numbers, sizes of fields included | the first release | today |
| --- | --- | --- |
| `transport` | 62 | 102 |
| `serve`, `fetch` and its planner | 90 | 108 |

[fewer-parts.md](fewer-parts.md) counts the durations of the whole core.
