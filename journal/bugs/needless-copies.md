# A short partition sets off some copying

**Found by** a model that [reviewed replaced tests](../review-of-replaced-tests.md). A partition of 30 s now [copies nothing](../repair-by-change.md#a-partition): the last copy waits, but only where under half of the network answers. The rest is the earlier record.

**Cause.** A peer that is left with the only copy on its side cannot tell a partition from deaths, and makes a second at once. With 14 of 40 peers cut off, about one shard in eight is left so.

**What was tried.** With that copy put off like the third, for 27 s, `TestAPartitionOfHalfAMinuteCopiesNothing` passed 2 runs of 3. The third still copied one shard, which was not traced.
The change was not kept: after real deaths it would leave a last copy alone for that long.

The growth of the small side of a long partition is the price of [a rescue after a mass death](rescue-after-a-mass-death.md), which looks the same from there.

**Not a fault.** Seven peers within 8 bits of a key are mostly taken for a crowd. On 6 simulated seeds of 8, 14 to 19 of the 24 others then held its shard, whether the seven were full or not.
