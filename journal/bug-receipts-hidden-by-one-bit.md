# One bit hid a whole file of receipts

**Found by** a tester, which is a model, on real processes.

**How it showed.** A bit in the version or the first length hid all 2,670 lines, with no warning.

**Cause.** The reader stepped by lengths that it had not verified, and did not say what it skipped.

**Fix.** It steps by a length only once that receipt's signature has held, and otherwise searches on byte by byte, in both forms. It warns of each file from which it has left something out. The format is unchanged, so the releases' files gain too. **A damaged address is still listed as it is**, since no signature covers it. That would take a new format.

**Tests.** `TestADamagedByteCostsAtMostOneReceipt`.

**Cost.** Damaged stretches, and another chain's files, are slower to read.
