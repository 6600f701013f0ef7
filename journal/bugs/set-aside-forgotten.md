# A restart forgot the bundles that were set aside

**Found by** a tester, which is a model, on real processes. One bit was flipped in a popular contract of a last holder, which then restarted. The contract came back, and all 30 bundles that use it stayed refused.

**Cause.** The index was written without them, and only a map in memory remembered them.

**Fix.** An index has a fourth section for what its table omits. Besides, each start searches all bytes that the index does not list. That recovers released folders, and covers the loss of that section. Earlier programs ignore the section, so the folder's version stays.

**Test.** `TestBundlesThatAreSetAsideOutliveRestartsAndDrops`, with indexes of both forms.

**Cost.** A start reads a sector of each bundle that is set aside, and all bytes that are neither listed nor set aside. A sound folder has none.
