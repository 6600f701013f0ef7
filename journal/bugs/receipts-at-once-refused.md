# A provider refused most receipts that were asked for together

**Found by** a tester, which is a model. Of a block's 369 receipts under `Promise.all`, about 260 were refused, and the gateway was blamed.

**Cause.** Each hash fetched and replayed the block up to its own transaction: 300 MB in place of 1.5.

**Fix.** Any block that comes answers every open request for one of its hashes. Only four are asked for at first, drawn at random, and that width grows with each one that is slow or was needed, and shrinks with each that was not.
One at a time would have refused hashes of many blocks behind a distant gateway.

**Test.** `TestReceiptsThatAreAskedForTogetherShareTheirBlock`, which failed without the fix. `TestHashesOfManyBlocksAreAllAnsweredByASlowGateway` guards the other side.

**Cost.** The last of 100 hashes of different blocks begins four round trips later, or 1.5 s at most.
