# Two lost dials made a bridge store extra copies

**Found by** the project's own records: `TestAGrowingTipIsLeftToTheBridge` failed about once in 100 runs, with listings that found nothing.

**Cause.** The listings were owners looking into extra copies, which the bridge had made at its start. The test of speed and the dialers shared one patience of 4 s. A dial is one datagram,
and its loss holds a round up for 2 s. After two such rounds an honest peer was late, and others stood in for it. A log of each late offer showed that in 3 of 217 starts.

**Fix.** Each step has a patience of its own. The test of speed also gets its round trips, and the dialers the time of two lost dials.

**Wrong guess.** I first blamed the 16 round trips of the test of speed, and wrote three tests of a far bridge. None told the two programs apart. Timing each step did.

**Test.** `TestLostDialsMakeNoExtraCopies`, in `internal/bridge`. Without the fix, items have 10 to 14 copies.

**Cost.** Others stand in up to 4 s later for a peer that fails the dialers, and later by the round trips of the test for one that fails that.
