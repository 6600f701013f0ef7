# A smaller capacity dropped shards with no proof

**Found in** the project's own records: the manual admitted it. Leaving `--capacity` out did it to any folder over 5 GB.

**Cause.** The store's start dropped the farthest shards, before there was a network to ask.

**Fix.** That code is deleted. A store opens over its capacity, serves, and takes nothing new, and the peer says so. Repair drops shards as others prove them. Until the folder fits, its quota is stretched by the room that indexes, history and a sweep need. Without that it could neither save its history nor free code.

**Tests.** `TestAStartOverTheCapacityDeletesNothing`, `TestAStartOverTheCapacityWithReadErrorsDeletesNothing`, and the outside check's probe of a smaller capacity, which waits for the proofs.

**Cost.** The capacity is no longer a bound at once. A folder stays over it for as long as it has last copies, and may first grow by its journal and its room for upkeep.
