# With one stalling peer, a future block took the whole timeout

**Found by** a tester (a model). The gateway said `too_recent` after 7.5 s, so JavaScript, which has the same timeout, said `unavailable`.

**Cause.** A peer's offer kept the search going, though it was of a block past every checkpoint.

**Fix.** If the poll has answered and the block is still past the checkpoint at half of the time, the search ends. It cannot end with the poll, since the six peers that are polled may all be stale.

**Cost.** That refusal still takes half of the timeout. A block that all polled peers lack has half the time in which to be found.

**Test.** `TestAPeerThatMayHaveAFutureBlockDoesNotTakeAllTheTime`.
