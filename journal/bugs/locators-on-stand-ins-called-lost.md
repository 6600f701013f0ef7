# A check called locators lost while each was on eight disks

**Found by** a tester (a model), on real processes. The peers of half the key space had slow lines, so a backfill put their items on farther hosts. For minutes, 78 to 115 of 256 shards had "lost locators".

**Cause.** A shard with far fewer locators than the others is taken to have lost some, and only its owners were counted. A stand-in's copy is surplus.

**Fix.** That test also counts what five of the eight nearest surplus holders have, unless an owner has just the same.

**Cost.** Five stale or false surplus copies can hide a loss from the count. The sample of heads is a check apart.

**Test.** `TestLocatorsOnStandInsAreNotLost`.
