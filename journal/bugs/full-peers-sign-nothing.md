# Full peers signed nothing for what they held

**Found by** a tester, which is a model. A devnet with full peers did not start again, since its new bridge got no receipts for blocks that every peer had.

**Cause.** A peer left out every entry of a shard that it had yielded or had no room for, before it looked at its disk.

**Fix.** It signs for those that it has, unless it is retiring, is dropping the shard, or has a faulty disk. Such a copy goes only once eight others have shown it, so the receipt is as good as any.

**Test.** `TestFullPeersSignForWhatTheyHold`.

**Cost.** A full peer looks up each entry of an offer, and reads back those that it has.
