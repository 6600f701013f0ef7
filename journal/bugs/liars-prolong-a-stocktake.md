# Liars could keep a bridge from ending

**Found** by [a review](../review-of-live-signers.md), before any release had the stocktake.

**Cause.** A shard that seemed short was offered again once for each set of peers that answered for it. Liars that claim nothing, or refuse, by turns go through every subset: six of them had each block read 65 times, and sixteen could ask for 65,537.

**Fix.** After the first time, a shard is offered again only if a peer that has never been missing is silent, or has left the table. A peer that returns is no reason to offer anything.

**Test.** `TestLiarsThatAnswerByTurnsCostOneMoreReadEach`.

**Cost.** The bridge keeps the IDs of the peers of each shard that has been short. A peer that was missing in one round, signs again, and then dies does not cause a further round.
