# One batch of 45 KB took a gateway to 1.5 GB

**Found by** a tester, which is a model, on real processes.

**Cause.** A call's output, of up to 3.5 MB, was charged to no budget, and nor was its hex. In a batch an error also left the window at once, however long its data, so all 400 entries ran and waited.

**Fix.** A call pays for its output, whose hex is streamed. A revert also pays for its JSON. An error with data waits for its turn as a result does: paid for, or dropped and made again. The same loads now peak at 362 and 352 MB.

**Tests.** `TestACallPaysForItsOutputAndTheHexOfThat` and `TestALongErrorIsPaidForOrDroppedUntilItsTurn`.

**Cost.** Of 150 such calls at once, each read at 2 MB/s, 41 are answered and the rest refused.
At first a result paid for its JSON too. Then 15 were, and a tester found half of just 16 callers refused.
