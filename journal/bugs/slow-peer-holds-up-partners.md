# One slow peer set the pace at which partners counted blocks as stored

**Found by** a new tester, which was a model, on real processes. [The fix for lying teams](stored-on-a-teams-accomplices.md) brought it, and it was never released.

**How it showed.** With three partners and one of 12 peers on 1 Mbit/s, 300 blocks counted as stored after 68 to 71 s, against 10 to 20 s before.

**Cause.** A builder waited for a peer that a team called slow, unless its referee failed it. The referee offered one bundle, which any line takes in time.

**Fix.** A referee also times the peer over 1 MiB, and may rule that it works slowly. A referee or builder that has seen the peer late with its own share needs no such test.
The ruling excuses the peer only where five other places have signed. Otherwise a heavy load, in which most peers are late, would let a team use hosts that have no place.

**What failed.**

- With the timed batch alone, 7 runs of 14 were as slow as before. The referee was sending its own parcels, and a wait for its line is not held against the peer. Hence the use of a bridge's own findings.
- To hold lost pieces against the peer made a referee on 1 Mbit/s call a fast one slow, in 5 runs of 5. With those excused it still did in 1 of 8, since its queue was in the router.

**Tests,** in `internal/bridge`: `TestOneSlowPeerDoesNotSetThePaceOfPartners`, and `TestATeamCannotExcuseFastPeersInTheCoreAsSlow` for the other side. The tester's script is `joining/slow_peer_holds_up_partners.py`.

**Cost.** A peer that is referred gets up to 1 MiB more each 5 minutes, perhaps of shards that it need not keep. A ruling takes up to 30 s longer.

**What is left.** A referee whose own line is full or slow cannot tell, and rules that the peer works. Builders that have no dealings with that peer then wait for it, until the ruling ends after 5 minutes.

It also [missed offers that were late for a moment](late-offer-missed-by-a-builder.md).
