# A file of bundles that was away for one start lost its code

**Found by** a tester, which is a model, on real processes. A last holder was started once without one file of bundles, and dropped another shard. With the file back, 7 of its 12 blocks were lost.

**Cause.** A sweep took "no bundle here names it" for "no bundle names it". Nothing recorded which files the folder had had.

**Fix.** The store keeps a roll: how many bundles each shard has. While a shard falls short of it nothing is swept, and the peer's health names the file. A file that is put back is listed without a restart. The same script then lost no block, and neither did its control.

**Tests.** `TestASweepKeepsTheCodeOfAFileThatIsAway`, `TestASweepGoesOnOnceAFileIsFetchedAgainOrGivenUp`, `TestADroppedShardIsNotAwaited`.

**Cost.** One small file and two fsyncs every 10 s while bundles arrive. After a file is lost for good, and its shard is not fetched again, no code is freed for 30 days. A restore that leaves out the roll too is not noticed.

**Wrong guesses.** Freeing only what a dropped bundle named would still lose the code that it shares with the absent file. Comparing lengths fails after a kill, since the journal's replay makes a file of the full length with a hole. Refusing drops while the roll is unreadable broke the promise that a bad sector blocks nothing.
