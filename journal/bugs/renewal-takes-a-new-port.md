# A refused renewal left a port mapped

**Found by** a tester, which is a model, on real processes. A router answered 718 to a repeated request, and gained a permanent mapping at each renewal.

**Cause.** A conflict was always taken for another machine's mapping.

**Fix.** The peer asks whose the port is. If it is its own, it deletes the mapping and makes it again. A router that does not say is trusted to have kept the port that it granted.

**Test.** `TestARouterThatRefusesARepeatKeepsOnePort`.

**Cost.** On such a router, the port is closed for a moment at each renewal.
