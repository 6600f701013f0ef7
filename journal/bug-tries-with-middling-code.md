# A gateway's tries never add up for 1 to 2 MB of code

**Open.** No fix has been landed.

**Found by** a tester, which is a model, on real processes, in one run for each line.

**How it showed.** Eight peers, 3 shard bits, and blocks whose one transaction touches 50, 82 or 160 contracts of 24 KB. A new gateway was asked for `debug_traceTransaction` with `callTracer`, up to 14 times in a row, which took 105 s.
The table has the try that succeeded. No release was tried.

| the gateway's line | 1.2 MB | 2 MB | 3.9 MB |
| --- | --- | --- | --- |
| 1 Mbit/s each way, a delay of 20 ms | none | none | 7 |
| 2 Mbit/s down, 0.5 up, 20 ms, a queue of 1 s | 1 | none | 4 |
| 4 Mbit/s down, 1 up, 300 ms, 2% loss | 14 | none | 7 |
| 0.4 Mbit/s each way, 30 ms, a queue of 300 ms | none | none | none |

On the first line, 14 tries at 1.2 MB brought the gateway 15.9 MB. A transaction that touches 6,400 tiny contracts and 60 large ones failed on these lines too.

**Cause.** A transaction's code is in one part, and `run.remnant` keeps only whole parts and gathered blobs. Blobs are gathered only once `considerNaming` has seen a reply with over 256 KiB of a part come and over 2 MiB to go.
So a part of under about 2.3 MB comes in one try or never. With `veryLong` at 256 KiB, as an experiment, the test's 2 MB came in 3 tries. Nothing else was run with that value.

The last line probably never brings the 256 KiB from one sender within a try. That, and the tiny contracts, have not been simulated.

**How to fix it.** Let a try that runs out of time inside a part leave a remnant that turns naming on, however little it holds. The next try then gathers blobs, and keeps each. A fetch that ends in time pays nothing for that, as it might for a lower `veryLong`.

**Test.** Its case `middling` fails all 14 tries. `control`, with 3.2 MB, needs 4.

    go test -tags open ./internal/overlay/fetch -run TestTriesAddUpForAMiddlingAmountOfCode
