# One block that is slow to replay stopped streams for good

**Found by** two testers (models), with 270 million gas of `MULMOD` in JavaScript, and of hashing at a gateway. It stopped even filters that had no log in it.

**Cause.** Each try had four fifths of a timeout, and kept nothing. A failure shrank the span, which turned the index off. Nobody was told.

**Fix.** The replay goes on apart from the request, for all streams. The lag, and not the span, decides on the index. A refusal names its block, and a subscription that has failed at 60 polls ends and names it, in JavaScript too. See [the design](../events-without-loss.md).

**Cost.** The first try, of up to 6 s, is wasted. A subscription no longer outwaits a block that is missing for over two to eight minutes, which [is now 30](a-late-block-ended-subscriptions.md).

**Test.** `TestABlockThatIsSlowToReplayIsPassed` and `TestALostBlockStopsOnlyTheStreamsThatNeedItAndTheySaySo`.
