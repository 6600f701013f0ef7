# The dashboard took "not known yet" for bad news

**Found by** a tester, which was a model. A peer that lacked nothing said "Catching up on 64 shards" when others returned, and once "data at risk" as it started.

**Cause.** Three guesses. `behind_shards` counted every shard that was due for a comparison, though a smaller copy is listed only in case it has something else.
The page took "no neighbour yet" for "nobody answers". And it called all advice to a serving peer "data at risk", even that about a fork.

**Fix.** `behind_shards` counts the shards of which a claim shows missing items. A peer says that nobody answers only after its first 5 s, when its log does too, and the page follows that advice. Other advice is "a problem".

**Tests.** `TestAPeerThatLacksNothingIsNotBehindWhenOthersReturn` and `TestARestartedPeerClaimsNoCountUntilItKnows`, in `internal/peer/monitor`. Both fail without the fix.
