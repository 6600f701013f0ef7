# `tally` called blocks stored whose pages were on no host

**Found by** a tester (a model), on real processes, from a lead of the author of [the one answer](../one-answer-to-stored.md). Two slices followed a chain on six peers. The node was restarted with `--no-index`, and 20 more blocks became final. `tally` printed `stored: blocks 1-40` and exited with 0, while 20 pages were on no host. With the node restarted as it was, none was missing.

**Cause.** `tally` asks for the pages of the blocks that some slice has indexed. A following slice gave a block up as soon as it was placed, so pages that no slice had yet were due from nobody. If only one slice had them, the whole span was `unproved` instead.

**Fix.** A following slice keeps a block `open` until it has settled its pages, unless it has `--no-index`, or has never seen an index and every source says that it keeps none. `tally` prints such blocks as `unchecked`, and proves the rest. The file's format is the same.

| option | verdict |
| --- | --- |
| `tally` holds back the blocks after the last that is indexed | it cannot tell them from a range that was loaded with `--no-index` on purpose, nor see an index of which nothing is placed yet |
| **the slice says what it awaits** | chosen |

**Cost.** At the tip, `tally` exits with 1 for as long as the index is behind the blocks. The progress of an earlier release says nothing of awaited pages until its slice has run again.

**Test.** `TestATallyOfFollowingSlicesPassesNoBlockWhosePagesAreAwaited`.
