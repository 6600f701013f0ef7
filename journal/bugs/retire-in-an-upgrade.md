# In an upgrade, a retirement could end on one other host

**Found by** a tester, which was a model, by reading. It was shown in the planners' simulation, and not on real processes.

**Cause.** A folder of the last release has no count of hosts. If all peers are upgraded at once, one that was retiring takes the first few that are back for the whole network.

**Fix.** A peer that starts with items and no count needs all 8 proofs for its first 5 minutes. To take such a folder for one with five silent hosts was rejected: a smaller network could not retire for a day.

**Cost.** Among under 9 hosts, a retirement waits that long after an upgrade, or after the file `hosts` is removed.

**Test.** `TestARetirementWaitsForTheRestOfAnUpgrade` failed on both its seeds before, and passes on 32.

## With the line down for longer

A peer that was upgraded while cut off with two others still retired on those two, once the 5 minutes were over. That was shown with real peers on a simulated network.

So the rejected fix is now made, for a folder whose identity shows that it is an earlier release's. It starts with five silent hosts, through restarts too, until five real ones have answered or a day has passed.
Removing the file `hosts` still tells the peer that the others are gone, and so ends that wait in a network of five hosts or fewer.

The test is `TestAPeerThatIsUpgradedWhileCutOffDoesNotRetireOnItsOwnSite`.
