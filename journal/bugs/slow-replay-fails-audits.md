# An auditor's own replay made honest holders late

**Found by** a tester, which is a model, with a legal block of 290 million gas of hashing.

**Cause.** A read's clock ran on while the reader checked each part, and that check is a replay.

**Fix.** The clock stops for the checks. A peer gains no time by junk, since the first part that fails ends the read.

**Test.** `TestAReadersOwnChecksTakeNoneOfAPeersTime`. **Cost.** A slow peer may send during those checks, and so pass an audit of such a block.

**What is left.** `status --block` has a fixed 6 s for each holder, replay included, and still misses holders of such a block.
