# Full cores refuse their own new clients

Found by me, a model, in [a run on 500 machines](../full-size.md). Smaller runs had [one such machine in 300](../three-hundred.md).

**How it showed.** 0.70% of the requests outside the partition were refused as `unavailable`, where 0.1% is allowed.

| machines | refusals | when |
| --- | --- | --- |
| 425, 285, 315, 366 and 433 | 1,562 | nearly every request, from the start until 120 to 220 s |
| seven others | 348 | in the first minute |
| the other 488 | 6 | |

These counts leave out the partition and the 10 s before it, and so differ from the report's by two.

**What the counters say.** The five had no idle time from the load on. Their hosts took 23 to 45% of the core, and their clients got 5 to 7%. They had taken 60 to 101 s to build, against a usual 34.
While they refused, a request called about 100 peers, against a usual 10, and its packets left 3 to 25 s late. Only one machine's kernel dropped packets.

**They all recovered, on cores that stayed full.** From 240 s on they refused nothing, called 14 to 27 peers, and answered in 0.5 to 1.3 s. So these machines can carry their clients, and the earlier verdict that they cannot was too simple.

**The likely cause** is a collapse that feeds itself. A client's first request calls 39 peers and takes 408 KB, against 10 and 200 later, and all 40 clients of a machine are new at once.
That overloads a slow core. Late replies then widen every search, which adds to the load. Three refusals in four came before that client's first answer. No profile of these machines' clients was taken, so this is not proved.

**Reproduced in a simulation,** in a second: 40 clients share one processor, and ask twice a second for two minutes. One run each, of 240 requests.

| the processor is slower by | new clients: refused; packets a request | clients that have traced once |
| --- | --- | --- |
| 3 times | 0; 10 | 0; 5 |
| 4 times | **237; 75** | 0; 7 |
| 5 times | 237; 89 | 0; 8 |
| 6 times | 238; 102 | 93; 46 |

So the collapse does feed itself: the same machine serves the same clients once they have their tables.

## The cause, by packets

Each request's packets were counted by kind, at 4 times slower. The queue for the processor grew by 0.1 s with each of the first few requests, and by 0.4 s from then on.

- The second client's table took 26 calls and 51 repeats. A repeat's timer knew nothing of the client's own queue.
- Once a first answer took over 0.25 s, a new client asked all 32 of the root file's peers, and repeated each.
- A client learnt of its queue only from replies, and forgot it between requests. So each search began as on an idle machine. In silence it sent 140 packets.

The real machines' refusals agree: many had 170 to 260 calls and no answer at all. That is two searches, since a slow one for a locator starts one of the index.

## The fix

A client already timed how long replies wait in its socket. It now goes by the last such wait until another reply comes, and does less by it. A search's late timer counts as such a wait too, but only for a moment.

| replies wait | a client |
| --- | --- |
| any time | repeats no call, for a table either, before eight times that has passed |
| 0.1 s | asks only its window of a shortlist and of the root file, reads no part from two holders at once, copies one slice for each trace, and starts no rotation while it has heard nothing |
| 0.5 s | widens no search, and does not search the index beside a locator |
| 1 s | runs one search at a time |

A new client also gives the root file's first 16 peers a second, where it gave a quarter, and their sure repeat comes after 1.2 s in place of 0.4.

These are refusals of 240 requests, one run each. The rows add up, and only the last was kept as it stood.

| | 4 times slower, by position; by hash | 5 times slower |
| --- | --- | --- |
| before | 237; 237 | 237; 239 |
| repeats wait for the backlog, which a new search recalls. The root file's second 16 are paced, with no sure repeat | 87; 223 | 229; 231 |
| those wait a second. Narrow shortlists, and one slice at a time | 0; 0 | 0; 186 |
| the last wait counts until another reply comes | 0; 0 | 0; 27 |
| the sure repeat is back, and the second 16 go together | 0; 0 | 0; 91 |
| **the last wait lapses after 20 s** | **0; 0** | **0; 225** |

The last two steps give some of the gain back. A root file with one live peer of 32 and one lost packet must take under 3 s, and the lapse is explained below.
With five times the requests for 30 s, clients with tables on a processor that is twice as slow were refused 299 to 330 times of 420, and now never.

**On real processes.** In a later hard tenth, three machines refused 700 requests in the surge. Their clients got 9 to 13% of a core, and ten requests a second need 11% or more.
On the worst, no packet at all reached a client for 10 s, but requests began 0.1 to 0.5 s late. So timers show what the socket cannot, and that is why they count.

To imitate that, each build's 40 clients shared one core with 20 busy loops, and read from 32 peers on another core. The builds ran side by side, once at each rate, and the surge lasted 30 s.

| | 16 a second: refused of 476; median of the last 20 s | 22 a second, on unsettled hints: refused of 659 |
| --- | --- | --- |
| before | 3; 4.2 s | 502 |
| by the socket's wait | 0; 2.7 s | 463 |
| **and by late timers, with no second holder** | **0; 1.7 s** | **364** |
| and a window of two, with no meetings: not kept, for so small a gain | not run | 335 |

Every build was back within 15 s. An earlier run at 12 a second, whose builds had very different hints, gave 38, 29 and 110 refusals of 337. Its calm requests made 19, 24 and 32 calls.

The next hard tenth had the socket's wait, without timers or the lapse below, and refused nothing. Its peers also took a quarter less of their cores, and its machines were others.

**The fix had a bug,** which a tester (a model) found. The last wait never lapsed. A gateway that had been paused, and whose peers had nearly all left since, held back for good and refused six requests of six.
A wait now counts for 20 s at most, as the longest always had.

**Costs.** If the first 16 of a root file are all dead, a first request takes 0.75 s longer. A client whose last reply waited 0.1 s, and whose line then fails within 20 s, finds it again by tests that are up to 1.6 s apart, and not by the rotation.

## What is left

A machine that is slower still collapses: at 5 or 6 times for new clients, and at 3 times in such a surge.
A client that has heard nothing cannot tell its own queue from a dead line, and on a dead line it must ask 32 peers in every 3.5 s to find the one that serves. Forty such clients are more than the machine can send for.
Late timers tell the two apart on a real machine, but not in this simulation, whose timers are never late. And clients that need more of a core than they get are still refused while that lasts.

**Tests.** `TestNewClientsOnASlowMachineSettle`, `TestClientsOnASlowMachineGetOverASurge`, `TestAnAskerThatIsBehindAndHearsNothingAsksFew` and `TestALateReplyCountsUntilAnotherComesAndALateTimerForAMoment`.
`TestNewClientsOnAVerySlowMachineSettle` is expected to fail.

## A starved peer that says "busy": no gain

A peer drops an ask that has waited 2 s in its socket, and so might look dead. [A patch](../../experiments/scale/busy-when-stale.patch), on `7ad26e85`, has it answer "busy" once.
Of 48 simulated peers, six or all waited up to 8 s for each turn, for three minutes, on two seeds. With or without the patch, nothing was copied, nobody was cut off, and at most one entry left a table.
With six starved, the others had 37 and 21 failing partners in all, and with the patch 50 and 33. On the 500 machines, peers were cut off in 17 of 1.2 million samples of the load. So it is not kept.
