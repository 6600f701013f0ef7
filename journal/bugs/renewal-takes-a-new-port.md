# A refused renewal left a port mapped

**Found by** a tester, which is a model, on real processes. A router answered 718 to a repeated request, and gained a permanent mapping at each renewal.

**Cause.** A conflict was always taken for another machine's mapping.

**Fix.** The peer asks whose the port is. If it is its own, it deletes the mapping and makes it again.
At first it also did so if the router did not say. A new tester (a model) found two peers deleting each other's mapping after that router's restart, so that part is undone.
With such a router, the peer now keeps a port that it was granted for as long as strangers reach it there, and deletes nothing. Once they do not, it takes another, and leaves the first to whoever has it.

**Tests.** `TestARouterThatRefusesARepeatKeepsOnePort`, `TestWhereARouterNamesNoOwnerStrangersTellWhoseAPortIs` and `older/router_renewal_conflict.py`.

**Cost.** On a router that names owners, the port is closed for a moment at each renewal. On one that does not, a port that a neighbour has taken is replaced only at the renewal after the peer has found itself unreachable.
A peer that is unreachable for another reason, or is killed, can still leave up to four further ports mapped there: nothing tells it whose they are.

## A slow deletion

**Found by** a further tester (a model). A router took 1.3 s to delete, so the peer moved to another port and was out of reach for 83 to 118 s.

**Cause.** The fix above gave up on a deletion after 1 s, and took the port for another's. Also, by reading: a permanent mapping that could not be renewed counted as ended after an hour, so one unanswered search then lost its port.

**Fix.** A renewal waits for the deletion, within 30 s for the whole request, and asks for the same port whatever the answer. If that fails it tries again in seconds. Each sight of a permanent mapping counts for another hour.

**Tests.** `TestARenewalKeepsItsPortIfADeletionIsSlowOrUnconfirmed`, `TestAPortThatWasGivenBackIsAskedForAtOnce` and `TestOnlyAPermanentMappingOutlastsItsLeaseUnrenewed`.

**Cost.** A router that hangs holds a request for 30 s, not 10. Nothing waits for that.

**It caused a bug.** A further tester (a model) had a router that names the port's owner and allows no change. Each refused deletion began the back-off again: 300 requests in 150 s, for 6 before. A term that has ended is now left as it is. `TestARouterThatAllowsNoChangeIsAskedEverLess` failed without that.
My first form also left alone the empty term of a restarted peer, whose port then stayed closed for minutes if one request failed. The next tester found that.

**Left.** A router that confirms a deletion before it has done it still costs the port, for 87 s (`older/router_late_delete.py`). That was seen only with a mock, and no fix was tried.
