# The follower said `following` after signed blocks were undone

**Found by** [a reviewer](../review-of-ethereum.md), which is a model.

**How it showed.** With `--depth 0`, the node undid three signed blocks. The follower was healthy until the new branch was longer.

**Cause.** It noticed another branch only by the parent of a new block.

**Fix.** While the node has no new final block, the follower compares the hashes of the node's newest final block and of its own last. Another hash is `refusing`, and a missing block `no_node`.

**Cost.** One small call a second, in place of the one for block 0.

**Test.** `TestItSaysAtOnceThatFinalBlocksAreUndone`.

**What no fix can change.** The undone branch is still served, and the chain needs a new network. A client holds only a root file, and must be able to rely on any checkpoint that it has seen.
If attesters could replace a signed block, that would be the second history that all else is built to refuse. So finality is assumed: the default is the node's `finalized`, and `--depth` is the operator's choice.
