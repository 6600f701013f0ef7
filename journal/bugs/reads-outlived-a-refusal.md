# A read ran on for nothing once its sender had refused another

**Found by** a full run of the tests, in which `TestASlowLineCarriesALargeItemAboutOnce` failed once.

**How it showed.** On 7 Mbit/s behind a queue of 100 ms, an item of 2.8 MB in 400 parts missed its limit of 7.5 s in about 1% of simulated runs.
In the failure that was traced, 5.7 MB had come. Two replies whose parts had all arrived took much of the line for the last three seconds.

**Cause.** Before it knows that its line is full, the planner may give one holder several reads. When one of those is refused or fails, the peer no longer stands as a holder.
Two rules went by that standing: the one that stops a read with no parts left, and the one that leaves each part to one sender on a full line.
So the peer's replies that were already flowing escaped both, and ran to their ends.

The first suspects were recent changes to the checks of parts and to the transport's breaker. The rate was the same before them: 7 of 900 runs, against 7 of 636.

**Fix.** A reply that has begun counts as a holder's, whatever its sender has said since.

| 900 runs each | Median | 99% | Slowest | Failed |
|---|---|---|---|---|
| Before | 5.3 s | 7.4 s | over the limit | 7 |
| Reads with no parts left are stopped | 4.9 s | 6.7 s | 7.4 s | 0 |
| And races are ended (the fix) | 4.4 s | 5.1 s | 5.5 s | 0 |

**Cost.** None was measured. In about 37 runs of each of the test's 18 cases, the slowest took 70% of its limit, against 93% before.

**Test.** `TestANeedlessReadEndsThoughItsSenderHasRefusedAnother`, in `internal/overlay/fetch/plan`.
