# The archive mined a block, and answered with an error

**Found by** a tester (a model), as a lead: a long answer to `larchain_sendBlock` might be refused as busy after the block is mined. A caller who then asks again sends each transaction twice.

**How it showed.** That needs memory to run out while the call is made. It showed in a unit test, but not on a real node with 700 paused callers, nor past the request's timeout.
The same mistake did show there in a batch: after 25 MB of answers, `larchain_sendBlock` got "response too large", and its block was mined.

**Cause.** Limits on the answer were applied after the call.

**Fix.** An entry of a full batch is not called. And where calls may have effects, a result that is already in memory is sent without asking the budget. Streams have no effects, and are limited as before.

**Cost.** The archive's budget does not count such a result while it is sent. The gateway is unchanged.

**Tests.** `TestNoCallIsMadeOnceItsBatchIsFull`, `TestACallThatHadItsEffectIsNotRefusedAsBusy`.
