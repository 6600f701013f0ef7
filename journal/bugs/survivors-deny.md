# With most peers down, stored hashes turned `not_found`

**Found by** a tester (a model), once: 21 of 24 peers were down for two minutes. A test then showed it for every hash that the survivors lacked.

**Cause.** After 90 s the silent leave the table. The survivors then named only each other, owned every shard, and denied what they had never held.

**Fix.** A peer remembers who has fallen silent, for a day. It is unsure of a key if 8 hosts that were nearer than any live peer went within 10 minutes of each other. Churn that repair can follow does not do that.

**Cost.** An unknown hash in such a shard is `unavailable` for up to a day. So it is after 8 neighbours have retired at once.

**What is left.** A peer that joined afterwards never knew the holders, and a survivor that restarted forgot them, until [a later fix](outage-hidden.md). I first counted the silent of the address book too, but it has no times: after a restart, a month of churn would look like one outage.

**Test.** `TestSurvivorsDenyNothingWhoseHoldersAreAllDown`.

**Since then.** `not_found` [needs a proof](../proved-refusals.md). Of the rules on who may deny, only the wait of a starting peer for its table is left.
