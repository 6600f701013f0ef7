# `status` counted another network's peers, if those ran the second release

**Found by** a tester, which is a model, on real processes.

**How it showed.** A bootstrap machine had moved to another network of 40 peers. `status` showed 50 peers, 41 of them failing, in a network of 9. And with a wrong root file it said that no peer had answered.

**Cause.** [The earlier fix](bootstrap-peer-of-another-network.md) goes by the mark in a pong, and believed a pong with none. The census also kept no reason for a failed greeting.

**Fix.** A peer with no mark is asked for its checkpoint, and is foreign if the root file's attesters have not signed that. A bridge and a gateway that joins use the same caller.
If only foreign peers answer, `status` says so, and names the root file.

**Tests.** `TestAPeerThatNamesNoNetworkIsKnownByItsCheckpoint` and `TestACensusSaysWhenItFindsOnlyAnotherNetwork`. On real processes, 3 calls of 3 now show 9 peers.

**Cost.** One more round trip for each list from a peer of the second release.

**What cannot be told.** Such a peer is believed if it shows no checkpoint, since one of this network may be new or busy. So is one whose network has the same attesters, and any if the root file has none.
