# A stored item tried every peer for its last copies

**Found** in a load on many machines, where one bridge seems to have done this for six minutes, at 500 MB.

**Cause.** An item with under 8 copies walked the whole table. But a peer takes only a few shards that lie over 16 radii from it, so far peers declined, one after another.

**Fix.** An item that has its quorum stops at the first full peer beyond 16 radii. One without a quorum still searches the whole table.

**Test.** `TestAStoredLotDoesNotSearchTheWholeTable`. Among 2,000 peers of which five have room, one item took 2,000 offers and 101 s before.

**Cost.** If most of the nearest 128 peers are full, an item may be settled with 5 to 7 copies though a farther host has room. Repair makes the rest.
