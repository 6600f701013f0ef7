# A showing skipped a shard's code

**Fixed, and never released.** Found by a tester (a model), by reading [a change that saved reads](../cost-of-upkeep.md).

**How it would show.** A peer proves its copy of a group of shards before another drops its own. It could vouch for a bundle whose code was damaged, so the drop would count a copy that cannot be served. It was not reproduced on real processes.

**Cause.** A reply remembered the code that it had read by hash alone. With a full pool each shard keeps its own copy of that code.

**Fix.** It remembers code by shard and hash. That costs one read of shared code for each shard of a group.

**Test.** `TestAReplyReadsSharedCodeOnce`.
