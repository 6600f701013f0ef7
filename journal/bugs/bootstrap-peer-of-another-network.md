# A bootstrap machine that had moved to a larger network captured bridges and `status`

**Found by** a tester, which is a model, on real processes.

**How it showed.** One of a network's 10 bootstrap machines ran a peer of another network, of 150, on the same port. `status` showed 151 peers and no stored blocks. A bridge on a new folder knew those 151, and stored nothing in 100 s.

**Cause.** [Peers check the network's mark](networks-merge.md) in each pong. But a list of peers has no mark, and a bridge, a census and a gateway that joins ask only for lists.

**Fix.** They call through `routing.Native`, which pings whoever has answered, and drops the answer if the mark differs or no pong comes.
A client's other copies were safe: their sources have answered a read, which has the mark, or were named by one who has.

**Cost.** One ping and one round trip for each list. Peers that name no network are still believed.

**Tests.** `TestABootstrapPeerOfALargerNetworkCapturesNoCensusOrBridge`, in `internal/replica/census`, and `TestAClientSavesNoPeersOfAnotherNetwork`, in `internal/client/light`.
