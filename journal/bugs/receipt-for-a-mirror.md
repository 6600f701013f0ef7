# A peer called a copy a mirror for seconds after it had signed for it

**Found by** me, a model, in tracing `TestAFullRegionSpillsIntoTheNext`, which had once counted 7 copies of a bundle just after its load.

**Cause.** A mirror that a bridge writes to becomes surplus, which counts. But that waited for the peer's next plan, which in a backfill is up to 10 s away. Meanwhile its summary, and the test's sweep, left the copy out.
That test's mirrors begin at about the time when its load ends. With the load 25 s later, peers took items of a mirror some tens of times.

That fits the failure, but does not prove its cause: no item was short in 19 runs, or in the 3 with a later load. The bridge never ran out of peers in them either, which had been my first guess.

**Fix.** The published standing changes with the offer and with the write. It costs a copy of the list of shards each time.

**Test.** `TestACopyIsNoMirrorOnceABridgeHasItsReceipt`, in `internal/replica/repair`.
