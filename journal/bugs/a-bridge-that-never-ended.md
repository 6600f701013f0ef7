# A bridge that never ended

**Found by** [the hard tenth](../hard-tenth.md#the-bridges-new-check), in one bridge of 100.

**How it showed.** Its count fell in a surge of clients, and found 24 shards short. It began to read their blocks again, and then machines died with their sources. It ran until the test's end.

**Cause.** After a shortfall a bridge asked its peers again only once it had read and placed all that was short. With a source gone that is never, though the peers may only have been too busy to answer, or repair may have made the copies since.
This was found by reading, and then reproduced in simulation. That run's own records were too coarse to confirm it.

Its first answer came 452 s after its slice was stored. Up to 491 s of that can be the wait for last copies, and other bridges took 300 s, so the count itself need not have been slow. That is a guess. A bridge now logs when it begins to count.

**Fix.** While it offers items again, a bridge repeats the count after 110 s, and then at intervals that double. Only an empty shortfall ends it, as before.

**Cost.** A long second reading has a few more counts beside it.

**Test.** `TestABridgeEndsWithoutItsSourceOnceThePeersGiveTheirCounts`.
