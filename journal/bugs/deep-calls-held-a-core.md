# `callTracer` of a cheap transaction held a core for 40 s

**Found by** a tester (a model), with 100 calls of 100 kB at depth 250. The tracer's `timeout` and the caller's leaving changed nothing, and six such callers got ordinary traces refused as busy.

**Cause.** geth encodes a tree in time that grows with depth times size, after the last tick.

**Fix and cost.** See [bounding geth's tracers](../bounding-geths-tracers.md).

**Tests.** `TestDataInDeepCallsIsEncodedOnce`, `TestAnEncodingThatWouldEndLateIsNotBegun`.
