# A join came within one host of its limit on new flows

**Found by** a developer (a model), who recorded how near each test came to its limit. `TestAJoinDoesNotFloodItsRouter` passed 51 runs, but with up to 89 hosts of the 90 allowed.

**Cause.** The reachability check's calls are not paced, and came on top of a whole burst of paced ones.

**Fix.** The burst leaves room for one round of that check. In 177 runs the most was then 83.

**Test.** That one. It was never seen to fail.

**Cost.** A join calls its last host 0.2 s later.
