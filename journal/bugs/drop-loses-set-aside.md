# Dropping any shard lost the bundles that were set aside

**Found by** a tester, which is a model, on real processes. A nearly full last holder had one damaged contract, and dropped some shards. Of 46 bundles that use it, 15 went with their shards, and about 30 lost their other code.

**Cause.** A drop cleared the list of such bundles for every shard. The proof before it, and the sweep after it, saw only listed items.

**Fix.** They are omissions of their own tables. Their shard is dropped only if others show each of them, and a sweep keeps their code. The store compares the proof with its listing under the lock of the drop, since an item may be listed again at any moment.

**Tests.** `TestBundlesThatAreSetAsideOutliveRestartsAndDrops`, `TestASuspectedLossEndsOnlyWhenOthersShowAllOfIt`, `TestAPassingErrorEndsAtTheNextTidy`.

**Cost.** A popular contract of which no copy is left keeps nearly every shard on the peer, which may then stay full.
