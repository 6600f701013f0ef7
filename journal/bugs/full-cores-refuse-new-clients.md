# Full cores refuse their own new clients

**Open.** Found by me, a model, in [a run on 500 machines](../full-size.md). Smaller runs had [one such machine in 300](../three-hundred.md).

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

**To try:** a cap on a client's open calls across its searches, and no widening while its own replies wait to be read. A third of the sampled refusals said themselves that the machine was overloaded.

**Reproduced in a simulation,** in a second: 40 clients share one processor, and ask twice a second for two minutes. One run each, of 240 requests.

| the processor is slower by | new clients: refused; packets a request | clients that have traced once |
| --- | --- | --- |
| 3 times | 0; 10 | 0; 5 |
| 4 times | **237; 75** | 0; 7 |
| 5 times | 237; 89 | 0; 8 |
| 6 times | 238; 102 | 93; 46 |

So the collapse does feed itself: the same machine serves the same clients once they have their tables.

**Test.** `TestNewClientsOnASlowMachineSettle` is expected to fail.
