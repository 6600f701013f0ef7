# A stored hash was `not_found` when a full peer outlived its holders

**Found by** a tester (a model), on real processes, in 3 runs of 3.

**How it showed.** Of 24 peers, the fourth nearest to a locator was full and held nothing. The other 9 of the nearest 10 were killed. From about 105 s to 120 s later, a new client was told `not_found`.

**Cause.** A peer is [unsure of a key](survivors-deny.md) if 8 hosts that were nearer than any survivor fell silent together. It took any live peer for a holder, so it counted only three.

**Fix.** A survivor ends that count only if its hint says that it is sound and has room, which it shows by offering mirrors. One that is not sound never does. Of the others, it takes eight.
Pings do not say who holds which shard, and only an owner has its partners' summaries.

**Cost.** Where no peer offers mirrors, an unknown hash is `unavailable` for up to a day if 8 of its 15 nearest hosts went together.

**What is left.** Eight full survivors that are all nearer than the last holder still hide the loss. So does a newcomer with room, once it has settled. A far peer notices a death only within 3 minutes.
`TestManyFullSurvivorsHideNoLostHolders` and `TestASettledNewcomerHidesNoLostHolders` show the first two, which are [since fixed](outage-hidden.md). The full peers must hold other shards: one that holds nothing is not sound, and hides nothing.

**Test.** `TestAFullPeerThatSurvivesIsNotTakenForAHolder`.

**Since then.** `not_found` [needs a proof](../proved-refusals.md). Of the rules on who may deny, only the wait of a starting peer for its table is left.
