# Receipts that cost nothing kept a bridge from ending

**Found by** a reviewer, which was a model, by reading. It was not seen in a run.

**How it showed.** A bridge waited for its last copies for as long as receipts came at 0.5 MB/s, and every receipt counted.
A peer signs at once for what it has. So a liar that lapses and signs again could keep up any pace while a lot waited for a slow peer.
And a block that is let go is offered again to all its holders, so one honest slow peer counted about eightfold.

**Cause.** The pace was measured in something that peers can repeat.

**Fix.** A receipt counts only if its lot has never had as many, and its block is not being offered again. The wait also ends once it has lasted as long as storing did.

**Tests.** `TestSigningAgainIsNoFurtherCopy` and `TestABridgeWaitsForLastCopiesOnlyWhileTheyComeQuickly`.

**Cost.** Not measured on many machines. A bridge whose last copies are all of blocks that were let go now leaves them to repair after 110 s.
