# One bit in the head of a journal frame cost whole batches

**Found by** a tester, which is a model, on real processes. A peer signed for 30 blocks and lost power, and one bit in a frame's head was flipped. It then refused 27 of them.

**Cause.** After a bad head, a scan searches byte by byte. The frame's body holds the bare heads of bundles that were written directly. The scan took one for a frame, and stepped
by its size: past the parity that would have mended the frame, and into later frames. The test of bad sectors garbled whole sectors, which took the bare heads along.

**Fix.** A scan steps over a frame only when the checksum of its body has passed.

**Test.** `TestADamagedHeadOfTheJournalCostsNothing` flips each byte of each frame's head.

**Cost.** See [the torn tail](torn-tail.md).
