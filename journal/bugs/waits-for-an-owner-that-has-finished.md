# A builder waited five minutes for an owner that had finished

**Found by** a developer (a model), repeating `TestManyPartnersOnUnevenMachines`. [The fix for lying teams](stored-on-a-teams-accomplices.md) brought it, and it was never released.

**How it showed.** 5 runs of 25 stored their load in 6 to 7 simulated minutes, and the others in under 2. The test passed either way.

**Cause.** A lot now waits for a peer that the deputy calls slow, if its referee finds it working. It also did so after the owner's last report, when no receipt could come.

**Fix.** After that report, the builder offers such a peer the lot itself, as it does for one that was passed over. 30 runs then took 71 to 101 s.

**Test.** The same, which now fails a load of over 4 minutes.

**Also seen.** Before the fix for lying teams, that test gave up an honest partner in 4 runs of 18, and failed CI once. Since [each peer refutes a team once](an-honest-partner-given-up.md), it has in none of 65.
