# On a still chain, a bridge never refilled restored peers

**Found by** a tester, which is a model, on real processes.

**How it showed.** All peers went back to copies from before the last 20 blocks. The bridge said `up_to_date` through three censuses, and clients got `too_recent`.

**Cause.** A census sees no block past the peers' checkpoint, and a bridge announced its own only when it grew.

**Fix.** A census that ends before the settled blocks has the bridge announce its checkpoint to 8 peers, and the next one covers them. Taking those blocks for lost at once was rejected: a census whose few calls for the checkpoint had all failed would have had every block published again.

**Tests.** `TestPeersThatAreAllRestoredAreRefilledOnAStillChain`.

**Cost.** The refill comes one census later than for another loss.
