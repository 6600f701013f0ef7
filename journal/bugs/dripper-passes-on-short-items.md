# A peer that drips passed its spot check on a short item

**Found in** the project's own records: locators settled with 7 honest copies, and `blackbox deaths` once found 3 blocks counted on 4 hosts that serve.

**Cause.** A spot check allows 5 s before speed matters, so a peer that sends 2 KB/s passes on any locator. It also passes on the bundle of an empty block, which has 345 bytes, and is then believed for 15 bundles in 16.
The records had blamed the sampling of a partner's signers, which is [a fault too](partners-signers.md). But the owner checks every signer, and of that drill's liars only a dripper can pass.

Seven runs of the released program on that seed did not show the short bundles again. Their receipts did show drippers among the five or six that counted for a locator, and in one run 364 locators had under 5 signers that serve.
So the cause for bundles is inferred, and shown only in simulation.

**Fix.** Every spot check moves 16 KiB. For a shorter item, the peer must also answer pulls that name it up to 32 times. Released peers answer those, so the protocol is unchanged.
The rule that a first offer begins with a bundle is gone. Sending each peer a long bundle as a test was rejected, since it would put one shard on every peer.

**What failed.** At first those round trips counted against the second that a spot check has before others stand in. Honest peers were late, and `TestAGrowingTipIsLeftToTheBridge` found the extra copies. They count with the dialers' time now.

**Tests.** `TestPeersThatDripDoNotCountForShortItems`. `TestLiarsAreNotCountedAndDoNotHoldUpTheLoad` and `TestManyPartnersOnUnevenMachines` had excused drippers, and demand 8 honest copies now.

**Cost.** 16 KiB for each spot check of a short item, in about 2 more round trips, or 16 if it is the locator of a block's hash.
