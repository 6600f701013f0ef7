# An item stayed on five hosts for as long as a backfill lasted

**Found by** a reviewer of replaced tests, which was a model. The strict test had been made to wait for a death, and the guarantee narrowed to match.

**Cause.** Only a loss made repair look at a shard in a load. One partner that said that it was filling could prolong that.

**Fix.** [A deadline](../overdue-copies.md), which no partner's word moves. That page has the cost.

**Tests.** `TestAGapIsFilledDuringABackfillThoughNobodyDies` is unchanged, and no longer expected to fail. `TestWhatABridgeLeavesOnFiveBusyHostsGetsEight` has busy machines, each kind of item, and a backfill with no end.
