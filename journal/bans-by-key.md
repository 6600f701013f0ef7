# Bans by key, and across root files

## Two peers with one ID

A contact is a 64-bit ID and an address, and bans were by ID. Matching some one of 20,000 peers takes about 2^50 tries.
One lie under that key then banned the honest peer for good (`TestALiarWithAnHonestPeersIDDoesNotGetItBanned` fails on `b6ef0fa`).

Nothing in a contact tells that victim from the liar at a new address. The options:

| option | cost |
| --- | --- |
| whole keys in tables | 37 bytes a peer in place of 13, which takes a client's table from 260 KB to 740 KB |
| ask, and drop the reply if the key is banned | a banned liar is asked for data again after each move |
| ping first (chosen) | the victim is passed over for one round trip, once; the liar gets one ping for each move |

The address at which the key lied is never pinged. So someone who has matched a peer's ID and is also on the path to it can
still have it avoided. Bans saved by `b6ef0fa` have no key, and go on holding for the ID.

## Root files

A history proof that fails proves a lie only if the root file is right, so those bans were kept under a hash of the file's
text. A new bootstrap list or pin lost them. Naming the folder after the pin would have mended only the first, and needed a migration.

The first fix took the bans of every folder whose checkpoint the client's own root did not contradict. But two checkpoints can be
compared offline only where they share a peak. The outside check found the price at once: one trace with the root file of a fork
banned every honest holder for the right root file too. So those bans are now kept under the pin after all. A newer pin lifts them, and no others.

## A gateway that is killed

Saving addresses after each request, and again 3 s later, passed its test and failed on real processes. A gateway killed
just after its first answer had not yet saved enough to rejoin, because a client fills its table only after a trace. A gateway now looks up
some peers and saves them when it starts.
