# A census took an idle bridge to 490 MiB

**Found by** a tester, which is a model, on real processes with the default 16 shard bits. Under load, bridges reached 683 MB.

**Cause.** Such a network has half a million claims. The count made a record of 400 bytes for each, which repeated the claim and what was known of its peer.

**Fix.** The record points at both.

**Test.** `TestACountTakesLittleMemoryBesideTheClaims`. **Cost.** None.

**Still open.** The claims themselves take 200 bytes each, about 105 MB, and no budget has them. Mirrors add to that, and so can each liar, by 13 MB.
`TestTheClaimsOfAPublicNetworkFitBesideTheBudget` shows the sum, under the build tag `open`. No real bridge has been measured in both at once.
Half of a claim is its positions, but the count fills those in for every copy, so they cannot be left out. A census of a part of the shards at a time would bound it, and was not tried.
