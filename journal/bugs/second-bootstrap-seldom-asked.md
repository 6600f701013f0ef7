# Only the first `--bootstrap` peer was asked first

**Found by** a tester, which is a model, on real processes. With a root file of 32 dead peers and `--bootstrap DEAD,LIVE`, 13 of 16 new peers were not serving after 45 s. With the live one first, all 24 were.

**Cause.** Each way in tried a sample, and gave up with addresses left.

| who | tried | now, while nobody answers |
| --- | --- | --- |
| a lookup, for a peer, gateway, bridge or pin | eight entries, 6 s apart on two paths; with three saved peers, those and one entry | every entry in order, and 128 saved peers, 16 of each a second |
| a peer's check of its reach | ten at random in a round of 12 s | all of them in one round, with entries in every second place |
| a client's search | all entries in random order | the user's entries first |

A peer with 32 saved addresses also took itself for joined, and left the entries out of three lookups in four. It now needs a live neighbour for that.

**Tests.** `TestALookupTriesEveryEntryAndEveryKnownPeer` in `internal/overlay/routing`, `TestOneLiveAddressAmongManyIsEnoughToJoin` in `internal/overlay/membership`, and `reading/second_bootstrap_seldom_asked.py`.

**Cost.** A node whose line is dead calls every address that it knows in each round. One whose first answer takes over 1 s calls up to 32 more peers in a lookup.

**What failed.** 32 spares for a client with a whole table sent 133 datagrams down a dead line, where 90 are allowed, and delayed the root file's peers. Such a search still draws only 11 of its guides at random, and others at the next try.
