# A restarted bridge restored lost bundles, and not their holders' locators

**Found by** a tester (a model), on real processes, in 3 runs of 3: 73, 67 and 3 locators were on no host after an exit with 0.

**Cause.** The counts of locators were only in memory. After a restart a shard was to have as many as the greatest claim, so a shard with no claim was whole.

**Fix.** The counts are [saved with the progress](../one-answer-to-stored.md). Blocks that have none are read again before the check.

**Cost.** That reading, once, for a folder of an earlier release.

**Tests.** `TestARestartedBridgeRestoresTheLocatorsOfItsFirstRun`, and `TestProgressWithNoLedgerHidesNoLostLocator` for the older folders.
