# Less work when answers are late

**Decision.** Repeats back off, two neighbours share their pings, and a search narrows when answers come late. It follows one fact: a death makes no answer late, and an overload does.
[routing.md](../docs/protocol/routing.md#who-is-alive) and [reading.md](../docs/protocol/reading.md#how-a-search-widens) have the rules.

**Problem.** Repair starts [the collapse](the-collapse.md), and two loops keep it up: pings are repeated every second, and clients take late holders for dead ones.

## All of it, on the collapse's rig

One run each, with four busy loops on each core, and without any change to repair. So it halves the damage, and **cures nothing by itself.**

| 10 to 60 s after the partition | at the deadline | p50 | calls a request |
| --- | --- | --- | --- |
| `1e9bda49` | 43 to 65% | 8.5 to 10 s | 119 to 152 |
| with these changes | 20 to 30% | 2 to 3 s | 52 to 64 |

## Pings

Simulated peers each watch 32 others. The counts are all that membership sends, in datagrams a second for each peer.

| | before | after | by what |
| --- | --- | --- | --- |
| at rest | 7.6 | 4.9 | neighbours take turns |
| a partition's first 5 s | 25 | 21 | an ask's repeats go on doubling past 1 s, and a ping's first waits 250 ms |
| its other 25 s | 17 | 5.7 | a silent peer's ping is one datagram |
| the 5 s after it | 17 | 11 | the same |

On 100 real processes, a peer 6 minutes after a load took 0.26% of a core and sent 16.4 kbit/s, against 0.28 and 17.4 before, and the release's 0.23 and 14.4. **That misses the must.**
In a settled minute of another run, audits had 5.2 kbit/s of 11, and pings 3.8.

The first and last 5 s of a partition are still a burst. It finds all deaths within 9 s, and all who are back within a round.

| with 40% loss and 1.6 s a round trip, for 60 peers in 2 minutes | before | after |
| --- | --- | --- |
| asks of reach checks; at rest there are 600 | 3,000 | 730, since a strained peer does not hurry them |

On a tenth, most pings and copies of slices came from hints that change all the time. Each change was told to the whole home slice, which pinged back, and every peer copied its whole table every 20 s.
Neighbours now learn of a standing from their own pings, and a table of 2,000 is copied whole every 80 s. With shared pings, a machine in a load made 51 pings and 9 copies a second, against 91 and 29.

The dumps of that tenth also had 66 goroutines of each peer at the socket's lock, whose holder had been preempted in a write. Writes now take no lock. That was not measured by itself, nor was dropping a queued request that has not been repeated for 5 s.

## Searches

Calls a search in the planner's model. In the first case most peers are seconds late. In the second only the region is, which was the tenth's tail after its deaths: 250 calls, to 170 peers.

| | all late | a late region |
| --- | --- | --- |
| before | 98 | 208 |
| long shots only while most outsiders are prompt | 44 | |
| and no widening while most guides are late | 59, since guides are too few | |
| the window closes to three while outsiders lag | 46 | |
| the same, in the mode for overload | 39, but one in 50 refused: that mode waits for offers | |
| **one peer in play, with 250 ms more** | **40** | |
| **four long shots a second while two owners are late** | 40 | **70** |

## A starved client

On a later tenth, one machine stood still for 7 s as its 40 clients began. They sent 240 packets a request, which was all that it could handle, and refused four fifths of their requests to the end.
`TestClientsOnASlowMachineGetOverAStall` shows the same. The rows add up.

| | packets a request | refused, of 160 |
| --- | --- | --- |
| before | 254 | all |
| no repeats, rota or copies while replies wait 0.5 s in the client's own socket | 62 | 48 |
| no repeats while 16 calls are open and none was answered; no copies after a search that nobody answered | 19 | 3 |
| but a first call for the way keeps one repeat, or one loss hides the only live peer of a root file | 31 | 15 |
| **and a silent search keeps its two repeats a timeout,** or a line that was down for 1 s costs 3.7 | **35** | **19,** begun up to 2 s after the stall |

## The tail after faults

These are the warm traces of that tenth, without the clients of its six slowest machines.

| | before any fault | 30 s after the deaths | 30 s after the partition | the next minute |
| --- | --- | --- | --- | --- |
| p50 / p99, ms | 216 / 705 | 228 / 682 | 290 / 962 | 248 / 772 |
| calls of the median trace in the slowest 1% | 15 | 16 | 23 | 20 |

Deaths add nothing, and the tail before them is already too long, in every stage alike. A partition's cost was not split between fuller cores and what clients had learnt.
Nothing was changed for it: a client still asks a silent peer last for 10 minutes, and more holders at once for its next few searches.

## What failed

| idea | result |
| --- | --- |
| a silent peer's ping is never repeated | a starved peer drops asks that have waited 2 s, and 28 of 48 tables lost someone. It is now repeated while answers are late |
| and the grace stays at 90 s | that is two pings in an overload, and with fewer repeats 5 runs of 7 lost an entry. Four pings lost none in 3 runs, but [one in four of more](bugs/deaths-noticed-late-after-an-overload.md), so it is eight |
| an alarm skips those heard in the last 1.5 s | one that answered just before it died was found late |
| any ping of a neighbour moves its turn | peers that joined together stayed together, and 8 mass deaths of 129 were found after 9 s. Pings out of turn now move nothing: none of 149 |
| one neighbour always pings, and the other only waits | on paper it saves a third, not 44%, since each must have a sealed pong now and then |
| peers of one host are pinged as one | not built: 35 neighbours on 100 hosts or more share few |
| [the second of two racing holders begins with the tail](../experiments/readpath/crossed-race.patch) | with no mirrors and 4,000 peers, a p99 of 442 ms against 449, which is within the noise. A stranger's floor there is 399, so only near copies can bring it under 400 |

**A flaky test.** `TestAListedSizeBuysNoTime` restarted its peer in the instant in which it killed the others. Their audits were on the way, and took the slow line for 3 s. It failed 3 runs of 82, and none of 139 once its set-up waited for them.
