# Searches that replay many blocks held up plain traces

**Found by** `BenchmarkHeavyCallers`, before any release had searches.

**Cause.** Each block of a `trace_filter`, or of a slot's history, is a task of its own. It passed for a light one, which never queues, and to which the trace of a busy block gives way. Together they took every core.

**Fix.** The blocks of a search over a range rank behind all brief work, and among themselves by the age of their request. So some searches end, and not all too late.

| 64 `trace_filter`s of 80 blocks, on a gateway of two cores | slowest plain trace, s | searches answered | peak MB |
| --- | --- | --- | --- |
| before, two runs | 2.8, 3.2 | 9, 9 | 336, 334 |
| after, two runs | 0.41, 0.22 | 12, 10 | 332, 337 |

The runs took turns, on a busy machine. The other searches were refused as busy, or with a shorter range.

An earlier version also made bundles wait for room at the peers. That queue went by each block's arrival and so shared the time evenly, and then no search ended.

**Test.** `TestDemotedPartsGiveWayToATraceAndGoInTheOrderOfTheirRequests`.
