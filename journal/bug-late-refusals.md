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

- **Still open:** the last row. Searches are not tasks of the budget, so hundreds of them queue for the core in the runtime, and a refusal queues behind them.
  Turning newcomers away while that queue is long would cure it. It was not tried, since every pause of the machine would then refuse requests that could have been answered.
- **Tests:** `TestARefusalDoesNotWaitForItsMethodToEnd`, `TestTheTimeoutCountsFromARequestsArrival`, `TestACallerIsNotClosedWhileTheServerHasYetToReadIt`, `TestAReplayWaitsForItsBudgetAndTheChainDoesNot`.
- **Cost:** a goroutine and a system call for each request. A request that has waited for a connection has less time. Under load the archive node can now refuse a replay as busy, or as too large.
