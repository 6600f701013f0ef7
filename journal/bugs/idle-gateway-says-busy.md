# An idle gateway refused block 0 by its hash as busy

**Found by** a tester, which is a model, on real processes.

**How it showed.** About 25 of 220 requests for block 0 were refused as "busy" within 0.3 s. An unknown hash in a batch counted as an overload.

**Cause.** Any `unavailable` was laid to the gateway if the request had worked for most of its short life. That rule is a guess at where the time went, and was applied with time to spare.
The new error no longer said "unknown hash", which is the sign to try block 0.

**Fix.** The budget is blamed only if it refused the task, or if time ran out. Blocks and state had the same mistake.

**Test.** `TestASearchThatEndsInTimeKeepsItsOwnCause`. **Cost.** None.
