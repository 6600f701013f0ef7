# A holder with fewer items was taken to have nothing new

**Found by** a tester, which was a model, on real processes. A peer came back with the last copies of old blocks, and nobody pulled them until it had downloaded what it had missed: up to 508 s.

**Cause.** Owners compared counts, and left a partner with fewer alone while any of its shards grew.

**Fix.** A partner is synced with at once if its positions show a bundle that this peer lacks. Locators, pages and tiles have no positions, so any owner that differs is listed once in 45 s, and at once if it has been away.
Nudges go by positions too, and an owner tells those that differ once after a loss.

**Test.** `TestALastHolderIsCopiedFromBeforeItHasCaughtUp`, for each of the four kinds. The tester's case then took 32 s.

**Cost.** Each owner lists a recruit's part every 45 s, for as long as that changes.

**Left.** A filling peer gives no positions. So in a load, new items can make up the count of an owner that lacks old ones, and it keeps its place. If it is honest, it still owes the sync that brings them.
