# A peer that held block 0's bundle counted as failing

**Found by** counting the polls that failed in a simulation at rest.

**Cause.** That bundle is valid, but no shard's list has it, so a summary that claims it is rejected. The lab's head start gave it to its shard's owners, and those honest peers then had no place for any shard. Any stranger could have offered it too.

**Fix.** A peer refuses the bundle, and the head start leaves it out. In a folder that has it already, the store lists bundles from block 1 on, so no summary or proof names it.

**Tests.** `TestAnOfferOfBlockZeroSpoilsNoSummary`, and `TestAFolderThatHoldsBlockZeroCountsAndRetires`: such a peer could not retire either.

**Cost.** Simulations with a head start had about eight such peers, from when counts became exact.
