# A last copy was not rescued while a bridge backfilled other blocks

**Found by** a tester, which was a model, on real processes, with honest, idle peers and a bridge on 2 Mbit/s.

| what happened in the backfill | before | after, one run each |
| --- | --- | --- |
| 7 of a block's 8 holders restarted on older folders | five copies after 407 s | 3 s |
| all its holders died, and one was back 200 s later | one copy for 215 s | five after 3 s |
| every peer was killed, and 7 of the holders stayed down | one copy for over 180 s | five after 46 s, as with no backfill |
| 8 peers joined 8, and then one died every 190 s | 6 copies, 490 s after the second death | 8 or more in every sample |

**Cause.** In a backfill, only two silences within 3 minutes counted as danger. Any other gap waited until it had stood unchanged for 3 minutes, and the bridge's lag changed it all the time.

**Fix.** Three more events say that a gap is not the bridge's. An owner that claims less than it did counts as lost, and is nudged. A peer that has restarted leaves nothing to the bridge for 3 minutes.
One that gains a place in a shard that was stored already is nudged after 3 minutes, however its gap changes.

**Rejected on paper.**

| idea | why not |
| --- | --- |
| time a gap from when it opened | every lagging holder would then race the bridge, which [once stalled a load](../backfill-and-repair.md) |
| compare a partner's count with this peer's of 3 minutes ago | it misses a gap that is smaller than 3 minutes of writes, as here |
| compare only the blocks that are not being written | a summary has one bound, so it needs listings for every shard and partner, or a new request |

**Cost.** A restart in a backfill now sets off as much copying around that peer as two deaths do. That was not measured on a large load.

**Left.** A restarted peer that is busy for its first 3 minutes still leaves its gaps to the bridge, as may a last holder that returns from a long partition with no restart. [A later fix](last-copy-waits-out-a-restart.md) covers a pause.

**Tests.** `TestWhatRolledBackDisksHaveLostIsRescuedDuringABackfill`, `TestALastHolderThatReturnsDuringABackfillIsCopiedFrom` and `TestANewcomerThatABridgeFillsGetsTheOldBlocksToo` each failed on 4 seeds of 4 without the fix, and pass on 32.
