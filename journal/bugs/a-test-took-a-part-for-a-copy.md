# A test took a part of a shard for a copy

**Found by** repeats of `TestMirrorsAreNoCopies`, which failed 13 runs of 349: the census counted 18 copies of a shard, and the test 19.

**Cause.** The test counted the holders of the shard's bundle. In the failure that was traced, the 19th had that bundle and none of the shard's six locators, as surplus. It had most likely begun a mirror, and given it up. The census rightly left it out.

**Wrong guess.** That repair made a copy between the census and the sweep. Sweeps before the census and a minute after it had the same 19.

**The new test** counts the peers that have every item of the shard, but for mirrors, and still requires the census to agree exactly.
