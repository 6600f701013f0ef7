# One stranger's visit made a copy count for good

Found in [a review](../review-of-replaced-tests.md). Five simulated hosts, of which one loses its forwarded port at a router that filters by address. From another peer's machine, `status --check` went on passing with 5 copies, where a stranger could get 4.

**Cause.** A peer's word that a stranger had got through had no age. In a small network it has called every dialer, so nothing else shows that its port has closed.

**Fix.** The word lasts 6 minutes, and each later stranger renews it. At first it lasted 30, as a dialers' pass does, though a peer that has strangers is dialled by one every 45 s.
Five minutes was tried, and failed three ordinary tests, which want a sound small network to pass five minutes after its last stranger. So 6 is the least that those allow. It narrows the hole, and does not close it.

**Why a clock.** A router tells nobody when it closes a port, and only a stranger can try it. The one exact rule is never to pass on a peer's machine, which [leaves some operators with no check](../status-beside-a-peer.md).

**Cost.** In a small network with no clients, a check on a peer's machine exits with 1, "cannot tell", 6 minutes after the last stranger.

**Tests.** `TestAStrangersVisitIsNotBelievedForGood` looks 5 minutes after the port closes, which is 10 after the visit. The word now passes a check [only with `--beside-peer`](../status-beside-a-peer.md#the-check-no-longer-passes-there): `TestACheckFromBesideAPeerFailsSoonAfterAPortCloses` looks after 15 s.
