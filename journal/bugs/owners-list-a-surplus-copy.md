# Every owner listed a surplus copy that it already had

**Found by** `TestAGrowingTipIsLeftToTheBridge`, which failed 2 runs of about 25 with 15 or 32 listings that found nothing.

**Cause.** A peer sometimes copies a shard in a new network, and then gives it up. Its copy is the same as the owners' until the shard grows. Each owner then saw a surplus copy that differed from its own, and listed it.
I first blamed the slower pings of a relaxed member. Making them slower still changed nothing, and a log of the syncs showed the surplus.

**Fix.** An owner remembers that it had all of a surplus claim, as it does after a sync. It forgets that when its own copy shrinks or is damaged.
Owners' claims are not remembered so: in a backfill they are minutes old, and a loss must still owe them a sync.

**Test.** `TestWhetherASurplusCopyIsListed`.
