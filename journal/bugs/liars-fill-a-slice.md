# Liars that filled a slice hid its honest peers from a bridge

**Found by** a checker (a model), [by reading](invented-names-use-up-a-bound.md).

**How it showed.** 40 liars in one sixteenth of the space, among 200 honest peers, named only each other there. After two surveys, 2 tables of 40 lacked its honest peers, so a bridge would have offered those shards only to the liars.

**Cause.** A survey's first six sources were from around the slice, and two that agreed were enough.

**Fix.** One source must lie outside the slice, and two if the copies differ.

**Cost.** From about 500 peers on, a survey asks for three copies of each slice in place of two. To keep its traffic the same, a bridge pauses 6 ms for each peer between surveys, in place of 4.

**What failed.** The first fix asked for four, which broke the bound of `TestABridgesWorkDoesNotGrowWithTheNetwork`. I had not run that test.

**Left.** Liars that are spread over the whole space are all of a slice's sources by chance; the next survey draws others. A peer's own copy of a far slice can drop a thirty-second of it untested, until its next copy.
Its home slice, from which it picks its shards' holders, changes only by its own pings.

**Test.** `TestLiarsThatFillASliceHideNobodyFromASurvey`, in `internal/overlay/routing`.
