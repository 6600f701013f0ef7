# A busy address's history was refused on a slow line

**Found by** a tester (a model). At 2 Mbit/s, `history` of 24 blocks was refused after 10 s on every try, though `trace` fetched the same blocks. On Ethereum it showed at 15 Mbit/s, and `eth_getLogs` named no shorter range.

**Cause.** 16 fetches shared the line, each with a timeout from its start.

**Fix and cost.** [Later fetches give way to the earliest](../searches-on-a-slow-line.md).

**Tests.** `TestASearchFillsASlowLineAndDoesNotTimeOut` and `TestASearchWithOneDeadlineMakesProgressOnASlowLine`. Two more check that the window opens again, and that a refusal comes no later.
