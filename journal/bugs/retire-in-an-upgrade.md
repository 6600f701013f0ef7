# In an upgrade, a retirement could end on one other host

**Found by** a tester, which was a model, by reading. It was shown in the planners' simulation, and not on real processes.

**Cause.** A folder of the last release has no count of hosts. If all peers are upgraded at once, one that was retiring takes the first few that are back for the whole network.

**Fix.** A peer that starts with items and no count needs all 8 proofs for its first 5 minutes. To take such a folder for one with five silent hosts was rejected: a smaller network could not retire for a day.

**Cost.** Among under 9 hosts, a retirement waits that long after an upgrade, or after the file `hosts` is removed.

**Left.** A peer whose line stays down for longer after its upgrade may still take its own site for the network.

**Test.** `TestARetirementWaitsForTheRestOfAnUpgrade` failed on both its seeds before, and passes on 32.
