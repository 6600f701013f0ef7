# With no index, one dead peer got a page of history refused

**Found by** a tester (a model). With 1 of 8 peers killed, JavaScript's history of 128 blocks was refused 8 times of 8.

**Cause.** Each of three levels of missing tables waits about a second for the dead peer. A gateway searches twice for a page's evidence, to find where the page ends and to prove that range, and has 6 s for both.

**Fix.** The two searches share the rows that could not be had, so the second asks for none of them. One search would not do: the reader starts from the tables of the shorter range, which the first search may not have asked.
A memory that outlasts the request would hide a table that has just come.

**Cost.** None. The first search still takes its 3 s.

**Test.** `TestAPagesEvidenceWaitsOnlyOnceForTablesThatAreMissing`.
