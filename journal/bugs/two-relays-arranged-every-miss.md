# A restarted peer behind a router rested, since two relays had arranged every miss

**Found by** repeats: `TestAPeerBehindARouterTakesNothingEvenAfterARestart` still failed about 1 run of 800 after [another fix](loss-probe-breaks-the-silence.md). With each round logged, it failed 1 of 243.

**How it showed.** Among ten others, the peer had no verdict 200 s after its restart. It took no data, so only its owner's wait was wrong.

**Cause.** If two liars could explain all its misses, a peer keeps quiet for 130 s and checks again. After a restart it [tests its route](lost-route-taken-for-a-router.md) to each stranger that has missed, so each gives only one miss.

- That test was one datagram. If it or its answer was lost, the miss was excused and the stranger was used up. That happened in 22% of runs, and twice in the one that failed.
- A relay arranged several dials in a round, and the nearest one was the first to be given each stranger that was left.

**Fix.** The datagram is repeated like any request, within the same 2 s. After its first miss, and while it knows of a stranger, a restarted peer gives each relay one dial, and passes over called hosts that have arranged a miss.

**Measure.** For each run I counted the misses that the best choice of two liars leaves unexplained. With none, the test fails.

| | runs | none | 1 | 2 | 3 or more |
| --- | --- | --- | --- | --- | --- |
| before | 230 | 1 | 17 | 156 | 56 |
| the datagram is repeated | 827 | 0 | 11 | 558 | 258 |
| and one dial for a relay | 101 | 0 | 1 | 62 | 38 |
| **and relays that have arranged no miss** | 515 | 0 | 0 | 55 | 460 |

The first start, whose strangers can be tried again, left 3 or more in all of over 1,000 runs.

**Tests.** That one, unchanged. `TestOneLostDatagramIsNotTakenForALostRoute` and `TestAfterARestartMissesAreSpreadOverRelays`, in `internal/overlay/reach`.

**Cost.** A restarted peer that has missed a stranger may try three in its second round, and not four.
