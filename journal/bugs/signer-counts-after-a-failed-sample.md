# A signer that had failed a builder's sample still counted

**Found by** [a reviewer](../review-of-shuffle-and-certificates.md), which was a model, by reading.

**How it showed.** In a test, every block counted as stored on five signers, though three of them had just failed to give an item back to that very builder.

**Cause.** A sample judged only the team. Silence left the signer counted. A wrong answer struck it from one parcel, while the deputy's word or an old examination kept it in all the others.

**Fix.** A failed sample voids the signer's proof in all of the builder's parcels, until it passes the builder's own examination. That is made when a lot needs it. Silence voids nothing while the builder is cut off.

**Test.** `TestASignerThatFailsASampleCountsOnlyOnceItHasPassedAgain`, in `internal/bridge`.

**Cost.** An honest peer that misses two reads costs an examination, or one more copy before its lots count.
