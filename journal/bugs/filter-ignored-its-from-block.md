# Going on after a block that is too large skipped events

**Found by** a tester (a model), who did as the manual said: a new filter with `fromBlock` 3 gave only block 6's log.

**Cause.** A filter began after the newest block, as geth's does. Only a subscription went back.

**Fix.** Both begin at a `fromBlock` of 1 or more. `eth_getFilterLogs` moves the filter past the blocks that were final when it was made, so geth's pair of calls still gives each log once. An earlier release's ID begins where it did.

**Cost.** A caller that names a past block and wants only new logs must leave the block out.

**Test.** `TestThePastComesOnceWhoeverFetchesIt`. `TestAFilterGivesEachEventOnce` now fetches its past first.
