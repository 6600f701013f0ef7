# Testing another peer's claim to be reachable

**Decision.** Whoever counts a peer's copies has other peers call it as strangers. A peer that fails is not counted, and is still read from.
[The protocol](../docs/protocol/routing.md#checking-others) has the rules.

## The problem

[A peer checked itself](routers.md), and others took its word. Its auditors are hosts that it has called, so any router admits them. With every fourth of 24 peers shut to
strangers and saying otherwise, one shard stayed at 2 open copies for 5 minutes, and a bridge left a new bundle on 2 (`TestAFalseClaimToBeReachableCountsAsNoCopy`, with each half of the change taken out).

## Options

| option | result |
| --- | --- |
| audits from a new port | not built. It finds a filter by port and passes any by address, which is the lab's router |
| drop a peer that dialers fail from the tables | not built. False dialers could then hide an honest holder, which is worse than the fault |
| dialers say whether they are strangers, and the others abstain | not built. In a small network only liars would be left to vote |
| the audit waits for the dialers | built. Each refusal holds an audit's slot for 6 s or more, and it takes two: 8 open copies after 4 min 10 s |
| **dialers run beside the pings, once an audit has passed** | 1 min, of which 45 s are the wait after a restart. A proof and a spot check still wait for them |

Whole rounds are counted, because a lie comes at once and a true "no" takes 2 s. Counting answers as they came would have let the quicker side win.
A dialer tries a second peer before it says no. Otherwise a fleet whose firewalls admit only the peer's own port would have accused everyone.

With a fifth of the dialers saying that nobody can be reached, 8 of 8 holders found a liar out behind a filter by port among 16 peers, and none failed an open peer.
Behind a filter by address, in four runs each, 0 of 32 did among 100 peers, 28 among 200, and all 32 among 300. I first took 150 for enough, from one run of 8 in 8; the next gave 5.
The odds in the protocol are those of a random walk, and were not measured.

## What cannot be found out

**A peer that picks whom it serves.** Tables are public, so a liar can answer every member and no client. All that peers and bridges can observe is then the same as for an honest peer, whatever the protocol.
That is the liar who "signs and keeps nothing" at the moment that it matters. Promise 2 holds while one honest copy is in reach, and does not say that a liar's is.

**A filter by address, where nobody is a stranger.** A peer that has called every host of its network in the last 2 minutes gets the same packets from them with the filter as without it.
Dialers need most hosts to be strangers, since a fifth may lie. An honest peer needs only one stranger for its own check, and keeps quiet to get one. So what is left is a liar in a network of under about 300 hosts,
and an honest peer among about five. A bridge on a host of its own is a stranger even there: a peer calls it only once an offer has got through.
