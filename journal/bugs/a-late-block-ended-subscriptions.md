# A bridge that was away for ten minutes ended every subscription

**Found by** a tester (a model), which paused a bridge just after the peers had learnt of 40 new blocks, and let it go on later.

**How it showed.** Of 3,377 logs, ethers and web3.js got none, then or later, and called no error handler. viem reported the closed socket, subscribed again, and missed 3,187. A filter got them all, and so did all three after a pause of three and a half minutes.

**Cause.** [An earlier fix](slow-block-stopped-streams.md) ended a subscription after 60 failed polls. Peers have a checkpoint before its blocks, and a block may take 30 minutes to be stored. So a delay that the guarantees allow was taken for a loss.

**Fix.** A subscription waits for those 30 minutes, counted while peers answer. To wait for ever would hide a lost block again.

**Cost.** A subscriber learns of a lost block after 30 minutes, where it took two to eight. After a longer delay, ethers and web3.js still stop without a word: only [following by position](../../docs/events.md#following-without-a-gap) outlasts any.

**Test.** `TestALostBlockStopsOnlyTheStreamsThatNeedItAndTheySaySo` now wants the end after 29 to 31 minutes, where it took 90 s to 10 minutes.
