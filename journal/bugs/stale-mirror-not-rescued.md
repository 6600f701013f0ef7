# A mirror with the last copies was never pulled from

**Found by** a tester, which is a model, on real processes. It showed in 3 runs of 6.

**How it showed.** A mirror slept while its shard's holders died, and new owners got more new blocks than it had old ones. The old blocks then stayed on that one peer.

**Cause.** A mirror takes an owner with no fewer items to have all of its own, and owners take a mirror with fewer to be only behind. Both are put right once the mirror catches up, and so has more.
But one that the rule no longer names does not pull if it has under three quarters.

**Fix.** Such a mirror becomes surplus. It then nudges the owners, who compare their copies with it.

**Cost.** Those peers watch 8 owners of the shard, and not 2.

**Test.** `TestAnItemThatOnlyAStaleMirrorHasIsHandedOn`, in `internal/replica/repair/sim`.
