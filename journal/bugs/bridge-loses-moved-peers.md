# A bridge never found peers that had all moved

**Found by** a tester, which is a model, on real processes.

**How it showed.** Every peer came back at another address. The bridge stored nothing more, even after a restart with `--bootstrap`.

**Cause.** A survey kept the first address that it had for each identity, so it threw away all that the bootstrap peers named.

**Fix.** If no slice is answered, the survey starts again without the old contacts: from the bootstrap entries, and then from whoever is at 8 of the old addresses. Letting hearsay replace addresses at all times was rejected, since one liar could then turn a survey away from the honest peers.

**Tests.** `TestABridgeFindsPeersThatHaveAllTradedAddresses`, `TestARestartedBridgeFindsPeersThatHaveAllMoved`.

**Cost.** A survey that nobody answers takes up to three times as long.
