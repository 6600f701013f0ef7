# Honest anchored peers passed for a Sybil cluster

**Found by** two testers (models), on real processes.

1. Twelve /24s with four machines each, all on the default port, were anchored. Every peer then reported 3 or 4 copies, and a retirement never ended.
2. In a new network of 50 peers at 10.1.0.1 to 10.1.0.50, two of 32 shards were called crowded, and were copied to all 50.

IDs follow from addresses, so no restart or new key ended either.

**Causes.** The search for clusters takes IDs to be independent draws, and asks whether chance explains them.

1. The port alone picked a peer's position, so a host's four machines took the same one. Two neighbouring hosts were "8 in a sixth of a shell".
2. This was not a dense shell, as the tester guessed, but the test for a lopsided network. It left 5 and 7 hosts outside the cluster. By chance it fires at about one point in 900 among 50 peers.

**Options.**

| option | why |
| --- | --- |
| no search for clusters where IDs are anchored | an owner who buys addresses can still surround a key. The region keeps the shard on the honest peers beside it, but only this search recruits more when those die: see [region](../region.md) |
| only the bar of `routing.Plausible` there | chance passed it at 3 of 460,800 points, but it misses eight hosts unless they lie within a thirtieth of a radius |
| a position counts one peer, and its rivals move | three quarters of such a network's peers stop counting until they have new keys |
| **count a host once at each position, and drop the lopsided test where anchoring is enforced** | that test is for an owner whose keys outnumber the network. With anchoring that takes most of the hosts, which nothing can tell from an honest network |

**Fix.** The last. `placement.Sample` is the one place that says which peers are independent, for repair, the bridge and `status`.
A peer's position now also depends on its address's last byte, so machines at consecutive addresses take different ones. Keys that peers already have still fit.

**Cost.** In an anchored network of under 160 peers, an owner of 20 or more hosts that spreads them thinly round a key is no longer seen. The region and the inner core still keep the shard on the honest peers there.
A dense shell still appears by chance at 0.5 to 2% of points among 50 to 160 peers, and costs a few copies.

**Tests.** `TestHonestAnchoredPeersAlwaysLeaveAShardItsPlaces` fails without either half. `TestHostsThatShareAPositionAreStillASybilCluster`, `TestPeersOfAHostTakeDifferentPositionsByPortOrByAddress`.
