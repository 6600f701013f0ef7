# Newcomers, restarts and full peers hid the loss of a key's holders

**Found by** the developer of [an earlier fix](survivors-deny.md), a model, and shown in simulation.

**How it showed.** With all holders down, a stored hash was `not_found`: once a newcomer had settled near it, after the survivors had restarted, when the holders stayed down after a power cut of all peers, or with 11 full peers nearest to it.

**Cause.** A peer judged an outage by who was live now, took any eight sound peers to include a holder, and kept the departures only in memory.

**Fix.** A peer keeps each neighbour's *stay*: when it came, and when it went. Only one whose stay spans the outage can have a copy.
The stays are on disk, where all count as ended until the peer answers again, and a starting peer asks its neighbours for theirs.
Where all survivors may be full, each of the nearest eight goes by its own disk, and is unsure unless it has every bundle of the shard. They are most of the 11 that a client needs. So they do after 5 to 7 hosts have gone at once.

**Tests.** `internal/peer/outage_test.go`. The last checks that an unknown hash is still `not_found` after 5 or 8 of 32 peers have died with no loss. The others failed before the fix.

**What failed.** At first only 8 deaths made an outage. `TestManyFullSurvivorsHideNoLostHolders` then failed 3 runs of 15; in one that I traced, repair had made only 7 copies.
Its set-up also failed 2 runs of 27, when most full peers had got the locator and were killed with the holders. Those now come back with empty disks.
A reviewer, also a model, then saw it fail once in about ten runs with six holders: a peer had copied the bundle and not yet the locator, so it lived, and made the locator again. The set-up now kills the holders of either, until none is left.

**Cost.** A file of a few KB, written when a neighbour comes or goes, and hourly. Up to 32 small calls in a peer's first five minutes.
An unknown hash can be `unavailable` for a day in more cases: where 8 hosts were replaced within a minute, or 5 went together in a network that offers no mirrors and stores only a part of the chain. Two liars can make newcomers unsure, as two busy peers could already make a hash `unavailable`.

**What was rejected.** Letting only holders deny: they are no majority of a region, and an empty shard has none.
Going by missing bundles with no outage: a network with a part of the chain, or with full peers nearest to a key, would never say `not_found`.

**What is left.** With room on only 6 hosts, `TestTheLossOfFewerThanEightHoldersIsNoticed` still failed 1 run of 22, and is under the tag `open`. That run was not traced, and 28 more gave no false denial. Repair may have had under five copies:
with room on four hosts no survivor sees an outage, and the hash is `not_found` (`TestTheLossOfFourHoldersIsNoticed`, expected to fail). A wrong guess was that too few witnesses had kept their disks: with one or none, the hash stayed `unavailable`.
An outage is forgotten after a day (`TestAnOutageIsRememberedPastADay`, expected to fail): nothing shows that a bridge has made it good, so the doubt would never end. A peer that offers mirrors is taken to have had room for any shard.
In each case the [patrol](../../docs/protocol/repair.md#losses) makes peers unsure once it has found a locator lost.

**Since then.** `not_found` [needs a proof](../proved-refusals.md). Of the rules on who may deny, only the wait of a starting peer for its table is left.
