# A steady reader of a large block was cut off as paused

**Found by** a tester (a model), on real processes.

**How it showed.** 55 MB of receipts broke off after 0.2 to 0.4 MB when they were read at 50 to 200 KB/s, or over a line of 800 kbit/s, while eight other callers read large blocks.

**Cause.** Any write of 64 KiB that lasted 0.5 s was taken for a pause. [The earlier fix](steady-reader-cut-off.md) spared only readers that held under 13 MiB.

**Fix.** On Linux, a pause now counts from when the system last sent data. That settles a slow line.
A slow program on a fast line shows nothing until its own system has room for about 128 KB, so it cannot be told from a paused one in 0.5 s. Only light requests need that haste: while none of those waits, a caller has 3 s.

**Cost.** A heavy request can wait 3 s behind paused callers, for 0.5 before.

**What is left.** A program that reads under about 50 KB/s from a fast line, and holds over 13 MiB, can still be cut off while others wait for memory. Under about 300 KB/s, it can if a light request waits.
`TestAProgramThatReadsSlowlyFromAFastLineGetsItsWholeAnswer` shows the first, and is expected to fail.

**Test.** `TestASteadyReaderOfALargeAnswerIsNotDropped`.
