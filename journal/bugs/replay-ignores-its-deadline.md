# A replay ignored its deadline, its cancellation and Close

**Found by** a tester, which is a model, on real processes. The command line's form was [known](slow-jumps.md).

**How it showed.** In Go, the trace of a block of 270 million gas returned after 3.2 to 10 s, with a deadline of 0.3 s.

**Cause.** Only a gateway's budget could stop the VM. A command and a Go client have none.

**Fix.** A bundle's verifier takes the context's `Err`, and the VM calls it about once a millisecond. A check that ends so blames no sender.

**Test.** `TestAReplayEndsWithItsContextAndBlamesNobody`.

**Cost.** A heavy block that used to be answered after its timeout is now refused at it.
