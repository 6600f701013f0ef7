# A refused renewal left a port mapped

**Found by** a tester, which is a model, on real processes. A router answered 718 to a repeated request, and gained a permanent mapping at each renewal.

**Cause.** A conflict was always taken for another machine's mapping.

**Fix.** The peer asks whose the port is. If it is its own, it deletes the mapping and makes it again.
At first it also did so if the router did not say. A new tester (a model) found two peers deleting each other's mapping after that router's restart, so that part is undone. With such a router the fault is open: `older/router_renewal_conflict.py`.

**Test.** `TestARouterThatRefusesARepeatKeepsOnePort`.

**Cost.** On such a router, the port is closed for a moment at each renewal.
