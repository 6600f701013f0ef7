# A rush of new clients fed its own overload

**Partly fixed.** Two causes are closed. The tail on a saturated machine is still worse than the third release's.

**Found by** the run of 500 real peers and 3,000 new clients on 20 threads, beside another lab. `3cf4a30e` refused 46, 42 and 11%, and the third release none.

## Causes

1. **Many new clients searched the index as well.** Six denials of a locator started that search. But a new client asks 16 of the root file's peers for directions, and each of those says "not here".
   A second of lateness started it too. With no table, the second search went to the same few peers. The third release had no index.
2. **A client that was short of CPU blamed the holders.** Replies that waited in its own socket looked stalled, so it read the same parts from others, and had yet more to read. Older builds have no guard against this either.

## Fixes, and what each gains

The planner now says when an item seems missing: six peers that were asked for its own sake have denied it or lied, or have been silent for 1 s while others answered in time. `Locate` has no timer.

| calls for a new client's trace, simulated, by one-way delay | 20 ms | 300 ms | 600 ms |
| --- | --- | --- | --- |
| before | 48 | 74 | 103 |
| after | 40 | 62 | 75 |

The kernel stamps each packet, so a client knows exactly how late it reads. `Endpoint.Backlog` is the longest recent wait. A fetch adds twice that to its timeouts, and past 100 ms races no reads.

| calls for 80 fetches, where an idle client makes 230, by the time to handle a packet | 5 ms | 20 ms | 50 ms |
| --- | --- | --- | --- |
| before | 602 | 1,078 | 1,600, and 7 fetches failed |
| the wait of each reply's first packet | 359 to 484 | 580 to 607 | 624 to 685 |
| **the wait of every packet** | 174 to 199 | 249 to 255 | 295 to 310 |

On real processes I timed the middle row against the first fix alone, in turns: 250 peers on 10 threads, 15 s after their load, with three such labs at once.

| % refused | 120 requests a second | 170 | 230 |
| --- | --- | --- | --- |
| the first fix | 47, 6.3, 28 | 76, 64, 72 | 87, 89, 87 |
| and the first packet's wait | 1.7, 1.6, 0.5 | 68, 66, 54 | 86, 84, 82 |

With both fixes, the original run on 20 threads alone refused none on three seeds, though one had a p99 of 2.3 s. I did not run the unfixed build alone there.
Beside 12 simulations, on a host that kept the machine's CPUs waiting for 1,148 s in all, it refused 42, 5.7 and 0%. [performance.md](../../docs/performance.md#on-real-processes) has those runs.

## What is left

- A first request still makes 40 to 70 calls, and then copies a table. A client that has heard nothing cannot know of an overload, and asks 16 more root peers after 250 ms.
- Peers send 1.24 to 1.43 times the third release's bytes in a young network, and 1.04 to 1.09 times in a settled one. My guess, untested, is that carriers with different tables pick different pushers.
- Nothing sheds new clients. In the lab they all share one process, which got a quarter of the threads once peers were busy, and then ran seconds late.

## Wrong guesses and failures

- Deferred probes and the extra probe of `4c55abc4` were suspects. I did not test them apart, so they are not cleared.
- My first profiles were spoilt by other tests, which took a third of the cores.
- For the p99 with a fifth of the hosts dead, I tried [racing far pushes](../../experiments/readpath/race-far-pushes.patch) again: 334, 395 and 388 ms against 332, 398 and 384. It is not kept.

**Tests.** `TestANewClientSearchesNoIndexForALocatorThatIsStored` in `internal/client/light`. `TestAStarvedClientAsksLittleMoreThanAnIdleOne` and `TestAStarvedClientNamesItsOwnMachineInARefusal` in `internal/overlay/fetch`.
