# A peer with both families threw its key away at a restart

**Found by** a tester (a model), in rolling restarts with 8 anchor bits: up to 5 peers of 12 changed keys twice, and data was copied.

**Cause.** The peer took a key for the first address at which it was reachable. If that was IPv6, it moved to IPv4 a moment later.

**Fix.** An IPv6 address is no finding, for which a key is taken, until the checker has had its trial of IPv4. A wait of a minute would have done too, but this needs no timer.

**Cost.** A new peer that is reachable only over IPv6 takes its key one trial later. One whose trial of IPv4 fails by chance still changes its key.

**Test.** `TestAPeerWithBothFamiliesHasNoFindingBeforeItHasTriedIPv4`.
