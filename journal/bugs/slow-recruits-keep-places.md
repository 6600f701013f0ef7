# Slow newcomers kept places that they did not fill

**Found by** a tester, which was a model, on real processes. Eight of 24 peers died, and eight joined at 500 kbit/s. A third of the blocks were under 8 copies after 335 s, while fast peers stood idle. One such newcomer also held a retirement up for 400 s.

**Cause.** Growth was noted for each peer, so a trickle into one shard kept the places of all, for 15 minutes.

**Fix.** It is noted for each shard. A trickle into that very shard would still keep its place, so a part earns time by its size: 45 s with nothing, and 135 s when it is nearly whole. Scarce shards keep their rule, since there the source's line is the slow one.

**Tests.** `TestSlowNewcomersHoldUpNoRepair` and `TestASlowNewcomerHoldsUpNoRetirement`, for which the simulation gained downlinks. The tester's cases then took 212 and 131 s.

**Cost.** A recruit with a long queue loses places, and some shards get more copies than they need.
