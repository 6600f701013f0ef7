# Among a few hosts, a liar delays a peer's verdict by two minutes

**Found by** the project's own records. It is still open.

**How it shows.** Where all start together and a fifth lie, some honest peer is unchecked for about 150 s: in 10 runs of 28 among 5 hosts, 3 of 28 among 10, and none of 14 among 30.

**Cause.** A liar says that it has passed a dial on, and has not. The peer has by then called every other host, so no stranger is left. It sees just what it would behind a router that filters by address, and keeps quiet until the router would have forgotten.

**What failed.** I let it pass if one liar could explain every miss. The waits among 5 fell to 45 s at most. But a peer behind such a router, among 4 others, then took itself for reachable in 13 runs of 20, for none before. Its copies would count, so the delay stays.

A log of each dial then showed honest strangers that had declined to dial, being at their own checks, and were not asked again for 45 s. I had them asked again after 2 s.
Among 5 hosts, 65 runs of 200 were still late, for 15 of 40 before; among 10, 1 of 200, for 1 of 40. That is within chance, so it was not kept. It came back [for another fault](hidden-peer-stays-unchecked.md#one-run-in-400-still-failed), and this test still fails 10 runs of 10.
In the two late runs that I read, the peer had asked every honest host to be its relay before any could dial it. Four honest hosts have six pairs, and it takes three of those to join them up, so there are few to spare.

**A related fault no longer shows.** A peer behind a router once needed over a minute to find that out among 8 others, in 7 runs of 20. It did so in none of 1,400 now, with no further change.
`TestAFewPeersSufficeToFindARouter` allows one minute again.

**Tests.** `TestLiarsDelayNoPeersReachPastHalfAMinute`, under the tag `open`.
