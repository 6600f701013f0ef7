# Items vanished after a file had lost its end

**Found by** a tester, which is a model, on real processes. A file of bundles was cut inside its last frame. The peer signed for 30 more blocks, and had 15 of them after a clean restart.

**Cause.** New frames went after the torn one. At the next start its head was sound and its size fitted the file, so the scan stepped over the frames within that size.

**Fix.** A scan steps over a frame only when the checksum of its body has passed. That also finds the frames in folders which are already in this state, unless an index covers them.

**Tests.** `TestWhatFollowsATornFrameIsKept` cuts at every offset. `TestAFrameThatMakesATornOneWholeIsFound` covers a cut of one byte, which the next frame's first byte makes good one time in 256.

**Cost.** A start reads the frames that no index covers whole, and not just their heads: about 2,000 bundles at most, or the whole folder if its indexes are deleted.

**Not built.** Trusting a size that leads to another sound head is cheaper, but among small frames that happens by chance about once in 300 cuts.
