# `tally` called stored blocks unfinished if two ranges of a slice overlapped

**Found by** a tester (a model), on real processes, in 3 runs of 3. No data was lost.

**Cause.** Of two runs that overlapped, the shorter was dropped whole, and with it the count of up to 2,048 blocks.

**Fix.** Blocks that every slice has placed are checked whether or not their runs add up. `tally` [counts the overlap itself](../one-answer-to-stored.md), from the bundles' heads.

**Cost.** One read for each block of the overlap. If a source has left out locators of just such blocks, they show as `unproved`, and not as `short`.

**Test.** `TestATallyAddsUpRangesThatOverlap`.
