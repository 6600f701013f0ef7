# A gateway in an overload

**Decision.** Waiters stand in ordered lines, of which an event looks only at the front. A search begins when the processor and the memory have room. Once connections run out, 128 requests wait and the rest are refused before they are started.
It replaces the door that timed the runtime, and the scan of all waiters for memory, of [gateway-budget](gateway-budget.md).

## The problem

[One stall collapsed a gateway](bugs/gateway-stays-collapsed.md). The aim is 90% of the peak at up to ten times it, everything answered or refused within 8 s, and normal service 5 s after a stall. Three things stood in the way.

| | |
| --- | --- |
| the budget's own work grew with its queue | each return of memory sorted and scanned every waiter, under one lock |
| nothing bounded what had begun | with peers stalled the processor is idle, so the door let in a search for every connection |
| a refusal came after seconds | 1,024 connections at 3,000 requests a second leave each a third of a second. The rest waited in the system's backlog, or were dropped there |

## The design

- **Lines.** Ordinary waiters for memory are ordered by the free bytes that they need, so if the first does not fit, none does. One that would push what waiters hold past their part gives up its memory as it joins. Only a review, each 100 ms, goes through all.
- **The door** reads how many goroutines are ready to run, which Go 1.26 reports. 32 searches a core go in regardless, up to 128. Further ones need a short run queue, and a quarter of the memory free.
- **An overload** is declared by the connections, since callers who wait for their answers slow down by themselves, and need no refusal.

## Measured

`experiments/gatewaycpu -loads 1,2,5,10`: a gateway on one core, 10 peers, uncached traces by hash at random times, kept connections, and every answer compared with the archive's.
Capacity is what 32 callers get, just before and after each load. The machine's load was 100 to 470, and that capacity drifted by up to four times, so only large differences count.

| times capacity | goodput, in each run | slowest, s | the fifth release, in one run |
| --- | --- | --- | --- |
| 1 | 106, 114% | 6.2 | 67% |
| 2 | 101, 92, 101% | 7.2 | 75%, and 104% in another |
| 5 | 108, 108, 92% | 6.5 | 85% |
| 10 | **75, 73, 76, 59%** | 4.6 | two thirds took over 8 s. Its capacity fell from 366 to 81 meanwhile |

None of these took over 8 s. At half capacity, all was answered within 0.5 s from 3.7 s after a stall of 3 s. The runs are of successive versions, which differ in when an overload is declared.

**Ten times misses the aim.** A refusal costs about 125 µs, and a trace 3.2 ms. For 90% it would have to cost 35. Its `read` and `write` alone take 48 on this machine, which would allow 86%; the rest is mostly `net/http`.

## Tried

| version | result | then |
| --- | --- | --- |
| sort at most every 5 ms | confirmed the cause. It bounds neither replays nor connections | not kept |
| a bounded line, with refusals made by the usual path | at 10 times and more, 46% took over 8 s. While a newcomer waited, each request closed its connection, so each needed a new one, for good | only every other does, and a refusal starts no task: 59%, and none late |
| a line of 768 in an overload | a median wait of 4.4 s | 128: 0.6 s, and 75% |
| waiters give up memory only at a review | a small task waited 81 ms, and scratch reached 712 MB of 100, in the package's tests | they do as they join |
| admit only while the run queue is short | simulated, with round trips of 100 ms, 84%: work shows a round trip after it is let in | one more for every two that end: 89%, and 94% over a longer run |
| 8 searches a core regardless | 2,000 callers that ask again at once got 17% of capacity | 32: 32% |
| no allowance for the runtime's lag | where no peer answers, refusals took up to 8.7 s | it is back, and measured by the review |
| an overload after 3.75 s without a connection, not 2.5 | at twice capacity the median was 2.9 s, and those 2,000 callers gained nothing | not kept |
| fewer searches while callers cannot be heard | no gain, in one run | not kept |
| lateness judged only at a review | requests from the backlog began searches that they had no time for | it is judged at the door too |
| no estimate of the line's pace | with a fifth of a core and 600 new connections a second, 1,189 refusals were late, beside none with the old door | it is back: whom the line will not reach is refused. 174 were late, by 0.8 s at most |

## What it costs

- The budget has about 190 more lines than it had, where it should have shrunk. Its rules for heavy requests all stayed.
- Callers that outnumber the connections and ask again at once make their own overload. On one core, 2,000 got a third of capacity, where the fifth release gave them 71%, until [refusals were held back](review-of-answers.md#callers-that-ask-again-at-once). 900 need no refusal, and got 79%.
- `late-refusals` stays. With a fifth of a core and a new connection for each of 600 requests a second, refusals alone fill the processor.
