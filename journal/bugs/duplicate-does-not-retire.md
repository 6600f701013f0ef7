# A duplicate often does not finish retiring

**Found by** a tester, which was a model, on real processes, in 4 runs of 5. The peer blamed the others, and matched the alert for few copies on a sound network.

**Cause,** by reading. Peers keep one address for an identity, so they ignore the duplicate's nudges and farewells. It takes its twin for itself, and so needs a further holder, whom it cannot recruit.
The alert matched every retiring peer: the shards that it had left were counted, and their copies were not.

**Fix.** A peer that leaves has no use for its identity. So once a retiring peer has found a twin, the program starts it again under a temporary key, with its folder still locked. The `identity` file stays as it is.
A retiring peer also reports the copies of what it has left. To heed a second address instead, partners would have to be kept by address, which was not tried.

**Tests.** `TestADuplicateRetires` took at most 27 simulated seconds in 80 runs. Before, 3 seeds of 4 had not ended in 5 minutes.
In about one run of twelve the tables list the copy, so the test retires whichever peer has noticed.
`TestARetiringPeerCountsTheCopiesOfWhatItHasLeft` has the alert.

## Behind a router

Another tester copied a folder to a new machine, pointed the router's port there, and retired the old one. That took 405 s, against 13 with an identity of its own.
A peer that strangers cannot reach never looked for a twin, so that its router might forget. One that is retiring now does. The test is `TestADuplicateBehindARouterRetires`.
