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

**A bootstrap entry gets the same ping.** A client that knows only bootstrap addresses, and has just been lied to from each, cannot tell whether the liars own them or borrowed them. It used to wait out the 10 minutes,
on the view that promise 4 forbids any call. But that promise is about routing: a ping asks for nothing, and a banned key that answers it stays banned. The wait broke promise 2, with an honest peer in reach.

Such a client now has its trace within the same request, after the 1 s at which appeals start. A search that ends sooner, and a gateway's joining, send the address nothing.
The cost is one ping in 10 s to a true liar in the root file, while searches are slow or fail. Two more faults showed up: an entry that won its appeal was barred again as soon as the search used its ID,
and a request for the newest checkpoint gave entries no appeal at all, for a day.

## No ban is forgotten

Bans were a cache of 8,192, at 48 bytes each. A Bloom filter would have bounded them and banned honest peers. Now a key takes 16 bytes for good, and its address is saved for a day. 20,000 old bans take 320 KB.
Exact bans cannot be bounded, so a client that has caught about 9,000 liars passes 500 KB of state. Each cost it a lie to read.

Bans for a false history proof now pass to a new pin, once one peer has extended both checkpoints to the same signed one. That is four calls or so, once. Promoting a ban when any proof passed under the old pin would need no call,
but a fork shares its early blocks with the true history.

A root file with no attesters has no signed checkpoints. There the client has the shorter pin's last block proved against the longer: that one path holds every peak of the shorter, so the test is exact, in both directions.
The two openings would have served without their signatures too, but they round down to 512 blocks, and would have taken any short fork's pin for the start of a long chain.
