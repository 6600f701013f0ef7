# A receipt for a new block could leave old ones unoffered for good

**Found by** me, a model. Another change gave the planner's seeded test a new order of events, and one lot was never settled.

**Cause.** Ticks give another turn to the peers that are behind, as those of a paused host are. Any receipt ended that state, but put the peer back in line only for that offer's priority.
New blocks ignore the pause. So after a receipt for one, the peer's backfill waited until some other lot was planned for it, which at the end of a backfill is never.

**Fix.** The end of an offer puts its peer in line for both priorities. It costs nothing.

**Test.** `TestAReceiptForANewBlockLeavesNoBackfillForgotten`, in `internal/bridge`. The seeded test was also run once with 1,200 seeds, and passed.
