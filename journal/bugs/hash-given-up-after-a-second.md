# A hash was given up after a second, whatever the timeout

**Found by** a tester, which was a model. The only holder of some locators had a round trip of 1.15 s, or lost a fifth of its packets, among newcomers with no room. Up to 77 of 77 hashes were refused, with `--timeout 30s`.

**Cause.** Once most peers had denied an item, 1 s of silence counted as a denial too, even from a peer that a keeper had pointed to.

**Fix.** While a likely holder is silent, a client's search for a hash goes on for two fifths of its timeout.

**What failed.** Waiting until the deadline broke the promise that an unknown hash is refused before it: most regions have a dead peer, and nothing tells that from a slow one.
So a holder that stays silent for 4 s of the usual 10 is still given up, if most of the others deny the hash. A longer timeout waits longer.

**Test.** `TestAPatientSearchWaitsForASlowHolder`, in `internal/overlay/fetch/plan`, and `TestAHashWaitsForItsOnlyHolder` in `internal/overlay/fetch`.

**Cost.** Where a peer near the key is dead, an unknown hash is refused after 4 s, and not after about 1.5.

**Left.** Searches for pages and tiles keep the short wait, since a read of state needs time for its other ways.
