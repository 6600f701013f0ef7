# A holder counted a copy that it had sent twice

**Found by** `TestEveryScarceShardIsRescuedInTime/heavy_shards/100`, when [a change to polls](load-outlives-its-end.md) had moved its timing: a last copy had become only two after 64 s.
Without that change, 6 of 24 runs failed in the same way when the deaths came up to 30 s later.

**Cause.** A holder adds the peers that it has lately sent a shard to its count of copies, unless the count has risen since. Here it sent the shard at a count of 4, of which three were dead.
The count then came to 2, with the puller in it. That is no rise, so for a minute the shard ranked as one with three copies, and waited behind twenty that had two.

**Fix.** A puller that has had nothing of the shard for 12 s is taken to be in the count, unless that is 1. The shard then counts as begun, and goes before its equals.

**A wrong guess.** The puller was itself a last holder, with no time to pass the shard on. But having such peers hold back changed nothing, since the pull begins before the deaths are known.

**Cost.** If the puller has failed, a holder of one of two to four copies may send the same items again after 12 s, where it waited a minute.

**Test.** `TestACopyThatWasSentBeforeDeathsWereKnownCountsOnce`, in `internal/replica/holdings`. One of the 24 later runs is still late, with its third copy under way.
