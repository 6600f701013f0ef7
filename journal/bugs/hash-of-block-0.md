# Block 0's hash was `not_found`, with the advice to wait

**Found by** a tester, which is a model. By its number the block was `unsupported`.

**Cause.** Block 0 has no locator. Only the gateway went on to compare the hash with block 1's parent.

**Fix.** `query.Locate` does that for all callers.

**Test.** `TestRefusalsThatNeedNoWaiting`.

**Cost.** An unknown hash takes one more read, of block 1's head, and 2 s more where nobody has that block. Block 0's hash is still `not_found` there.
