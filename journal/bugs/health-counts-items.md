# A bridge said "all is well" while it stored no block

**Found by** a reviewer, which was a model, when a bridge was upgraded before its peers. On real processes that said "storing" for at most 57 s without a stored block, and then `slow` or `no_peers`.
In simulation, with five hosts of which one ignores pings, it still said so after 72 s.

**Cause.** The minute was counted from the last item that got its quorum. Items can keep doing that while no block does. Blocks were watched only for 30 minutes' silence.

**Fix.** A bridge is `slow` once blocks have waited and none was placed for a minute, whatever the cause.

**Test.** `TestHealthIsNeverWellWhileNoBlockIsStoredForAMinute`.

**Cost.** A large backfill whose first blocks take over a minute says `slow` until they are placed.
