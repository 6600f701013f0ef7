# `status` heard no peer across a round trip of over 1 s

**Found by** a tester, which was a model, on real processes, in trying the fix that keeps another network's peers out of a census.

**Cause.** That fix added a third round trip to each greeting, which still had 3 s. **Fix.** It has half as long again.

**Test.** `TestACensusIsTakenAcrossALongRoundTrip`, which fails without the fix.

**Cost.** Dead peers cost a census 4.5 s, and not 3.

**Left.** With another network's root file, `status` said only that no peer answered. That is [fixed since](status-counts-a-released-network.md).
