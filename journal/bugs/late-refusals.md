# A gateway refused after 10 s and more, where 8 are promised

- **Found by:** the outside check, on hosts of one core and on crowded machines.
- **How it showed:** a script (written by a model) gave a gateway one core beside four busy loops, and 150 requests a second.
- **Causes:** the timeout began only when the handler ran, so the wait for a connection's place and for the processor did not count. After the deadline the refusal waited for the search to wind down, through several goroutines that each queued for the core.
  A starved gateway also closed connections as idle whose requests it had yet to read. And the archive node replayed outside its budget, with no deadline.
- **Fix:** the timeout counts from when the system received the request (`TCP_INFO`, on Linux), and that delay is allowed for once more on the way out. A method has 150 ms after its deadline to give its reason, and is then answered for as busy.
  A connection is closed only while the server is really waiting for it. The archive's replay is a task like any other. It lets go of the chain's lock while it waits, and begins again if a reorg has replaced its block.

| the slowest refusal, s | before | after |
| --- | --- | --- |
| no peer answers | 13.8, and 1,261 of 1,796 late | 8.4, and 4 late |
| 3,500 silent connections came first; no busy loops | 10.8, and 1,107 late | 7.6 |
| about six times the traces that the core can do | 19.9, and 1,216 of 1,414 late | 10.2, and 277 of 1,364 late |

Each is one run, on a machine whose load was about 100.

`faults -mode half` was run once on the seed that had shown it, beside another drill on the same three cores, where the machine stalled for up to 3.2 s. Of 524 refusals one was late, at 14.7 s, and that was not traced.
The run also failed on 27 refusals of stored blocks, where those that it printed blame overload.

- **The last row's cause:** searches and light replays take no core from the budget, so hundreds of them queued in the runtime, and a refusal queued behind them. Turning newcomers away meanwhile would refuse requests at every pause of the machine.
- **Its fix:** a search first yields the processor, and so times that queue. Past 50 ms, new searches wait, and go in one at a time while it is short. That alone left 14 refusals of up to 8.4 s where no peer answers, since such a search does most of its work later.
  So a request's deadline also allows for four such waits on the way out.

| the same script, at a load of 130 to 190 | the slowest refusal, s | late | answered |
| --- | --- | --- | --- |
| six times what the core can do, before | 9.4; 11.4 | 32; 191 | 484; 678 |
| now | 7.3 | none | 882 |
| with ten busy loops | 7.8 | none | 276 |
| no peer answers | 7.9; 7.8 | none | |
| twice the requests | **8.3** | 2 of 3,125 | 475 |

`faults -mode half` then passed on its seed, in one run on three shared cores, with 1 of 4,746 requests for stored blocks refused.

**The last row is still open.** There the callers are enough to take all 1,024 connections too. Its two late refusals were not traced. In one run before the last change, one connection of 1,800 was closed with no answer.

- **Tests:** `TestASearchWaitsUntilTheProcessorKeepsUp`, `TestARefusalDoesNotWaitForItsMethodToEnd`, `TestTheTimeoutCountsFromARequestsArrival`, `TestACallerIsNotClosedWhileTheServerHasYetToReadIt`, `TestAReplayWaitsForItsBudgetAndTheChainDoesNot`.
- **Cost:** a goroutine and a system call for each request, and a yield for each search. A starved gateway gives a request up to a third less time. A request that has waited for a connection has less time. Under load the archive node can now refuse a replay as busy, or as too large.
