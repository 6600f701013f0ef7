# A block that did not fit left its code behind

**Found by** a tester, which is a model, on real processes. Peers with 7 MB free refused a block that names 12 MB of code, and kept 6 MB of that code. Then they had no room for ordinary blocks.

**Cause.** Code is committed in batches ahead of its bundle. Only a dropped shard led to a sweep, and these peers dropped none.

**Fix.** Before the first such batch, the store checks that the whole item fits. If it fails all the same, its code counts towards a sweep, which the store's upkeep starts by itself.

**Test.** `TestABundleThatDoesNotFitLeavesNoCodeBehind`.

**Cost.** Such an item's code is compressed twice if it did not arrive compressed. Code left by a crash in mid-item, or by an earlier release, waits for the sweep after the next drop.
