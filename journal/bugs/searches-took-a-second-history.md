# JavaScript took logs and histories from a second history

**Found by** a tester (a model), 3 runs of 3. After attesters had signed twice, a provider gave 9 logs for some blocks and then 2, all as verified. It went on after it had reported `conflicting_checkpoints` for other calls.

**Cause.** Each format of evidence is held against what the provider has seen by its own code, and that for searches lacked the step.

**Fix.** Every header of a search is held against them. The newest alone would do less work, but would miss a block that an earlier answer had shown.

**Cost.** Some hashes for each header past the pin. It was not timed.

**Test.** `TestASecondSignedHistoryIsRefused` has logs and histories, first and second.
