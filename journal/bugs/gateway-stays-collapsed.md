# One stall of 3 s collapsed a gateway

**Found by** a tester (a model), on real processes. At half of its capacity, after its peers had stalled once, a gateway refused 73% of requests for as long as the load lasted, with most cores idle. Just past capacity, 62% of answers took over 8 s.

**Cause.** The stall let a request in on every connection. They filled the memory, and hundreds waited for more. Whenever any came back, `memory.serve` sorted and scanned all waiters under the budget's one lock. That made each request slow enough to keep the queue long.

**Fix.** [Ordered lines, a bound on what has begun, and early refusals](../gateway-overload.md).

**Tests.** `TestMoreRequestsThanConnectionsAreAllRefusedInTime` had 2,976 late refusals of 4,000 before. `TestAnOverloadCostsNoGoodputAndFewConnections` and `TestAllIsNormalSoonAfterAStall` drive the budget with a simulated core. The cost of the lock shows only on real processes: `gatewaycpu -loads 0.5 -stall 3s`.
