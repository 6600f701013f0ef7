# An idle node did not carry on after a full disk

**Found by** a tester, which is a model.

**How it showed.** Blocks that were mined while the disk was full stayed unsigned once there was room.

**Cause.** Only the next change tried the save again, and an idle chain has none.

**Fix.** A failed save is tried again each second.

**Test.** `TestAnIdleChainSettlesOnceItCanBeSaved`.

**Cost.** None.
