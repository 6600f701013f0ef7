# A long pass stopped the patrol

**Found by** a tester (a model), on real processes: with only the last 64 of 3,000 blocks stored, peers that had rebuilt one loss never noticed a second.
The same tester saw a debt outlast the return of the blocks that it had missed.

**Cause.** One loop did both, and patrolled only when the pass had nothing left to try. A pass tries blocks that were never stored at 8 in 11 s.
And the patrol set off a retry only if the missed block that it had read also had a locator that nobody delivered.

**Fix.** The patrol and the pass run side by side. The patrol leaves alone the blocks that the pass has yet to try, begins the pass anew for a loss in any other,
and puts the missed blocks first as soon as it reads one.

**Tests.** `TestALossIsFoundDuringAPass` and `TestADebtEndsSoonAfterItsBlocksReturn`. Both failed without it.

**Cost.** A peer in a pass reads one more head every 5 s.
