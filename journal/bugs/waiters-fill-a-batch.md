# Sixteen entries of one lost block failed the rest of their batch

Found by a tester (a model). The 11 entries after them were refused as "no peer delivered it", though no peer had been asked.

**Cause.** A batch runs 16 entries at once, and all 16 waited for one fetch. [The earlier fix](slow-entry-fails-its-batch.md) had tried only one slow entry.

**Fix.** Once nothing of a block has come for a fifth of the time, all its callers but the first give up their places, and take them again when it comes. The entry whose turn it is needs none, since later results may have filled them.

**Test.** `TestManyEntriesOfABlockThatHangsFailNoOther`. `TestEntriesThatWaitedAsideAreAnswered` is its control.

**Our mistake.** The first form had no bound. A second tester (a model) paused the peers under 64 batches of 1,000 entries, and the gateway took 1,078 MB.
Now 1,024 entries of all batches may wait aside, and others keep their places: `TestFewEntriesOfAllBatchesWaitAside`.

**Cost.** None while blocks come. Sixteen different blocks that all hang still fill a batch.

**Not built.** Giving up the place at once would start a search for every hash of the batch beside the block's fetch, which a slow line cannot spare.
