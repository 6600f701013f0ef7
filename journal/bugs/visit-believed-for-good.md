# One stranger's visit made a copy count for good

Found in [a review](../review-of-replaced-tests.md). Five simulated hosts, of which one loses its forwarded port at a router that filters by address. From another peer's machine, `status --check` went on passing with 5 copies, where a stranger could get 4.

**Cause.** A peer's word that a stranger had got through had no age. In a small network it has called every dialer, so nothing else shows that its port has closed.

**Fix.** The word lasts 30 minutes, as a dialers' pass already did. Each later stranger renews it.

**Why a clock.** A router tells nobody when it closes a port, and only a stranger can try it. The one exact rule is never to pass on a peer's machine, which [leaves some operators with no check](../status-beside-a-peer.md).

**Cost.** In a small network with no clients, a check on a peer's machine exits with 1, "cannot tell", half an hour after the last stranger.

**Tests.** `TestAStrangersVisitIsNotBelievedForGood`. Those 30 minutes are the known issue `status-beside-a-peer`, with `TestACheckFromBesideAPeerFailsSoonAfterAPortCloses`.
