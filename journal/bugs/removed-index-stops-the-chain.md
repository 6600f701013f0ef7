# Removing an index file stopped the chain

**Found by** a tester, which is a model.

**How it showed.** After `rm index-0.entries` beside a running node, no block was mined until a restart. On two attesters it stopped the signatures.

**Cause.** A folder counts as detached once any file that it has open is gone, and the index and the journal shared one list of open files.

**Fix.** A `disk.Spare` has its own open files, and lets go of one that is gone. The index then finds the loss, and builds that part again.

**Test.** `TestIndexFilesMayBeRemovedOrReplacedAtAnyTime`.

**Cost.** None.
