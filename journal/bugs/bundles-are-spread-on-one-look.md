# Bundles are spread on one look

**Found by** `TestTenTimesTheMachinesCostABridgeFewMoreOffers`, which failed 3 runs of 22 once [spreading](../sparse-regions.md) was in, and none of 22 before.

**Cause.** A bridge judges its peers by what they have signed lately. At its first look, a peer whose first packet came late has signed little, and seems slow. In 8 loads of 52, up to 40% of the bundles were then spread for good, for a third more offers and no gain.
The second run on 300 machines and the tenth after it had this fault. What it cost them is not known.

**Fix.** A bundle must seem behind at two looks in a row, which are 30 s apart. None was then spread in 100 such loads. In the model of the 300, 940 lots are spread in place of 1,516, and the worst slice takes 827 s in place of 890.

**Tests.** That test is unchanged. `TestOnlyBundlesThatWouldWaitLongForFewPeersAreSpread` allows 15 s more for the second look: it takes 533 s, and took 522. Another model checked that it fails with three looks, and with no spreading.
