# Among a few hosts, a liar delays a peer's verdict by two minutes

**Found by** the project's own records. It is still open.

**How it shows.** Where all start together and a fifth lie, some honest peer is unchecked for about 150 s: in 10 runs of 28 among 5 hosts, 3 of 28 among 10, and none of 14 among 30.

**Cause.** A liar says that it has passed a dial on, and has not. The peer has by then called every other host, so no stranger is left. It sees just what it would behind a router that filters by address, and keeps quiet until the router would have forgotten.

**What failed.** I let it pass if one liar could explain every miss. The waits among 5 fell to 45 s at most. But a peer behind such a router, among 4 others, then took itself for reachable in 13 runs of 20, for none before. Its copies would count, so the delay stays.

**Tests.** `TestLiarsDelayNoPeersReachPastHalfAMinute`, under the tag `open`.
