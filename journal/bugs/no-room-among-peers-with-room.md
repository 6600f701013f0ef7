# A bridge said `no_room` though enough hosts had room

**Found by** a tester, which is a model, as a lead: on an uplink of 1 Mbit/s a bridge said so for a moment. That run was not repeated.

**Cause.** For a lot that had once run out of prompt peers, the bridge counted only the hosts that had signed or were late. Those that waited for its uplink were left out, so a few full peers among many were given as the reason.
It also counted full peers, and not their hosts, so it asked for room where hosts were lacking.

**Fix.** It says `no_room` only if under five hosts could take the lot, and the full ones would make five.

**A wrong guess.** The lead blamed receipts that leave out some items. But a peer does that only if it has no room for their shard, is retiring, has a failing disk, or is over 16 radii away. It will not take them, so that stays.

**Tests.** `TestALotThatWaitsForTheUplinkIsNotShortOfRoom` and `TestThePlannerSaysWhyNothingIsStored`, in `internal/bridge`.
