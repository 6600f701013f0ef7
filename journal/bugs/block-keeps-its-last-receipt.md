# A block kept the logs of its last transaction

**Found by** the quick tests, before any release. `TestABlockKeepsNothingOfAGreedyTransaction` failed under `-short`: the block held 6.7 MB after a transaction that only emits logs.

**Cause.** Searches need each receipt's logs, so `vm.Block` kept the last receipt. That pinned the arenas which it sheds after a greedy transaction. In the whole suite the test passed by chance, since its baseline included memory that an earlier test was about to free.

**Fix.** The block hands each receipt to a callback, and keeps nothing.
