# `verify --compare` failed the program's own line

Found by a tester (a model). It was our regression, and was never released.

**Cause.** A batch's lines had gained `blockHash`, which the comparison took for a member of a trace out of place. No test had compared such a line.

**Fix.** A response's `blockHash` is compared with the verified block's.

**Test.** `TestALineOfABatchIsComparedWithItsBlock`.

**Cost.** None.
