# After an outage, a bridge settled its backlog on the same five peers

**Found by** a tester, which was a model. A bridge's line was down for 30 s, three times. It exited with 0, and five deaths among 12 peers then left 400 of 620 blocks with no signer.

**Cause.** The bridge took its own outage for the death of every peer, and believed that of each until its next trial. The waiting items had used up their 10 s of grace meanwhile.
So they were stored and settled on the first to pass. Among 100 peers, the first eight took half of all shards.

**Fix.**

- When a peer does not answer, the bridge pings up to 16 others. If none answers, the peer keeps its places until it has failed twice more on a line that works. Nothing is settled without it, or turns to a crowd.
- An item that had too few peers, for any reason, begins its grace anew once it is stored, and waits for a trial of each place that is down.

**Why both.** The second rule alone misses an outage that begins between the fifth receipt and the eighth. The first alone misses peers that all refused for a while, and did answer.

**Tests.** `TestAnOutageOfTheBridgesLineLeavesEachItemOnItsOwnHosts` and `TestPeersThatAllFailForAWhileAllGetTheirItems`, in `internal/bridge`.

**Cost.** About one ping for each offer that is not answered. After an outage, settling takes up to 10 s longer, and up to 30 s where a peer has really died.
In those seconds an item may be stored on the first five peers alone.
