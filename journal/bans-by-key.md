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

## Appeals

A liar on the path could answer a call that named no key, and so have an honest peer's address shunned. If that peer had the last copy, the client refused for 10 minutes, or for good if the ID had been matched too
(`TestALastHolderIsReadThoughALiarHasBorrowedItsAddressOrItsID` fails before this change in four of its six cases). Two promises pull apart here: an honest holder stays readable, and a liar is asked nothing more.

| option | why not |
| --- | --- |
| shun no address | a new key costs a liar nothing, so each request would read a lie |
| ask a shunned contact last, for the data | every search for an unknown hash would ask each banned liar again |
| ping it first | the very contact that lied would get a datagram for each such search |
| **ping any other contact, and ask neighbours for the key of the one that lied** | chosen. Two keys with one ID prove themselves, so the neighbours need no trust |

That replaced the pings of namesakes above, which ran at first sight. I first started appeals when the planner ran out of guides. A new client does that at once, with nobody yet to ask, and a locator was `not_found`. They now start after 1 s.

**What is left cannot be removed.** A client that knows only bootstrap addresses, and has just been lied to from each, has the same state whether the liars own those addresses or borrowed them.
It must call them in both cases or in neither, and promise 4 says neither. It waits out the 10 minutes, which used to be a day. One other known peer is enough to avoid that.

## No ban is forgotten

Bans were a cache of 8,192, at 48 bytes each. A Bloom filter would have bounded them and banned honest peers. Now a key takes 16 bytes for good, and its address is saved for a day. 20,000 old bans take 320 KB.
Exact bans cannot be bounded, so a client that has caught about 9,000 liars passes 500 KB of state. Each cost it a lie to read.

Bans for a false history proof now pass to a new pin, once one peer has extended both checkpoints to the same signed one. That is four calls or so, once. Promoting a ban when any proof passed under the old pin would need no call,
but a fork shares its early blocks with the true history. A root file with no attesters has no signed checkpoints, so each of its pins is a root of trust by itself, and keeps its own such bans.
