# A test's invented dialer looked like a host that had been called

**Found by** repeats. `TestAPeerThatMissesStrangersPutsOffItsSweepButNotForEver` failed 3 runs of 217: the peer pinged all 30 hosts, and needed no strangers.

**Cause.** The test's relays name two invented dialers, and the doubt begins when both have been missed. In the run that was logged, the peer missed the first and never asked for the second. Its `SentLog` is a table of 4,096 entries with a random seed, and an address that shares an entry with a called host is no stranger. For two dialers and 30 hosts that is 1 run in 68. The log errs in that direction on purpose, so the product is right.

**The new test** names the first two addresses that the peer's log has as strangers. They are nearly always the same two as before. Its limits and checks are the same.

**Measure.** With the table cut to 128 entries, the old test failed 8 of 20 and the new one 0 of 20. With the true table the new one passed 200 of 200.
