# An owner denied old items that it lacked, during a backfill

**Found by** a model, by reading. The simulation then showed it for a newcomer and a damaged disk on 4 seeds of 4, and for a busy peer on an old disk on 2 of 4.
It was not shown on real processes. A false `not_found` needs most of a key's region to deny it, and the client to miss its holders.

**Cause.** A shard whose differences were left to a bridge was never lagging, whatever the age of what it lacked.

**Fix.** A difference is excused only if the peer has matched that partner since its start and its last loss. A starting peer also waits for half of the owners' summaries in a backfill, as at other times.

**Rejected.** With no excuse at all, most owners would be unsure throughout a heavy load, and every unknown hash `unavailable`.

**Cost.** A peer that joins or restarts in a heavy backfill may be unsure of its shards until that ends.

**Left.** An owner that trails the bridge still denies the running backfill's items that have not reached it. Their five holders are near the key.

**Tests.** `TestAnOwnerDeniesNoOldItemDuringABackfill`, and `TestOwnersThatOnlyLagABridgeStillDeny` for the other side.

**Since then.** `not_found` [needs a proof](../proved-refusals.md). Of the rules on who may deny, only the wait of a starting peer for its table is left.
