# In a backfill, repair left out the newest blocks

**Found by** a tester, which is a model, on real processes. After seven deaths, a block that had just settled was on 4 hosts for 326 s. After a partition of 70 s, 35 blocks stayed on 5 or 6.

**Cause.** The one sync after a loss covered only blocks under the horizon, which trails by 20 to 40 s, and by the whole cut on a peer that was cut off. The debt was a time, and said nothing of blocks.
The planners' simulation has a horizon that never moves, so it could not show this.

**Fix.** The holder's first summary after a loss or a nudge gives the size of its log. A sync is owed at each move of the horizon, until that has passed the size.

**What failed.** Going on with repair until a shard is whole was not enough: 4 copies after 161 s, and 12 blocks under 8 copies after 320 s.

**Cost.** On a growing chain, a loss in a backfill sets off up to three syncs with each holder, and not one. A liar that claims a longer log gets one every 20 s, which is less than its nudges could.

**Tests.** `TestTheNewestBlocksAreRescuedDuringABackfill` and `TestBlocksThatWereMissedInAPartitionAreFetchedDuringABackfill` both fail without the fix.
The scripts are `repairs/newest_blocks_not_rescued.py` and `repairs/no_union_after_partition.py`.
