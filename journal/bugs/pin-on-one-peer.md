# `pin` succeeded on one peer's word

**Found by** a tester, which is a model, on real processes.

**How it showed.** `pin` ran while 11 of 12 peers were down, and said that the peers had the link. The twelfth was then lost. With the 11 back, the new root file refused a stored block.

**Cause.** It needed five keepers, or else most of those that answered. It also counted peers, and not hosts.

**Fix.** Keepers on five hosts must show each epoch, as for a stored block. A smaller network can store nothing new, so it has no use for a newer pin.
A lookup that finds nobody no longer falls back on the root file's entries, which need not be keepers.

**Test.** `TestAPinNeedsFiveHosts`. [Items](../epochs-as-items.md) have since replaced the keepers.

**Cost.** `pin` fails while fewer than five hosts are in reach.

**What is left.** By reading, a keeper whose store is full shows the two newest epochs, and does not keep them once the chain has moved on.
