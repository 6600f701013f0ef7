# `tally` exited with 0 for a backfill that had not ended

**Found by** reading, in a review.

**How it showed.** A slice's progress did not say which blocks it was to place. So the tally was clean whenever all slices had placed the same blocks: at the start, with none; behind one dead source; or
once all were placed and no slice had yet taken stock. `until tracewell tally a b; do sleep 1; done` then ended early. In one run on real processes, 37 bundles were on under 5 live hosts for some time after the last slice had placed them.

**Fix.** The progress has the blocks that are *open*: a slice's range until it has taken stock, or a follower's final blocks until they are placed. The tally lists those as `unfinished`, or as `unchecked` if they are stored, and exits with 1.

**Not chosen.** Calling no block stored before the stocktake. One dead source would then hold up every block.

**Tests.** `TestATallyIsCleanOnlyOnceEverySliceHasTakenStock` and `TestATallyShowsWhatNoFollowingSliceHasPlaced`, in `internal/bridge`.
