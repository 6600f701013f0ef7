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

## With a few peers on its side

**Found by** another tester (a model), once. A bridge was cut off for 30 s together with two of 12 peers, and settled 159 of 500 bundles on 5 to 7 hosts.

**Cause.** One answer to a ping proved that the line worked. Items that had their five receipts before the cut were then settled without the peers beyond it.

**Fix.** It takes answers from five hosts, or half of a small sample. My first version counted peers, and a new tester (a model) defeated it with eight on one host. With fewer, the bridge could store nothing anyway.
The sample grew from 16 to 48. Otherwise the death of half the peers would pass for an outage once in 26 checks, and a bridge makes dozens at once.
A table of up to 48 is pinged whole. With a draw, that tester's backfill took 120 s in place of 35 after 19 of 24 peers had died, since the draw often missed a survivor.

**Test.** `TestPeersAtABridgesOwnSiteDoNotHideAnOutage`, which failed on 5 seeds of 6, and `TestABridgeIsCutOffUnlessFiveHostsAnswer`.

**Cost.** Five pings for each offer that is not answered. After four fifths of a large network have died, a backfill may wait until the tables have dropped them.
A cut that lasts until then, or that leaves five hosts with the bridge, is taken for deaths, and repair makes the other copies.

## A dead peer beside one that had signed

`TestFourHostsStoreNothingUntilAFifthJoins` failed in 14 runs of 390. An item waited for a trial of each peer that was down, one after another, even if another on that host had signed.
It no longer waits for such a peer, and 210 runs passed. After an outage [it must still wait](dead-signer-hides-its-sibling.md).
