# One bit hid a whole file of receipts

**Found by** a tester, which is a model, on real processes.

**How it showed.** A bit in the version or the first length hid all 2,670 lines, with no warning.

**Cause.** The reader stepped by lengths that it had not verified, and did not say what it skipped.

**Fix.** It steps by a length only once that receipt's signature has held, and otherwise searches on byte by byte, in both forms. It warns of each file from which it has left something out. The format is unchanged, so the releases' files gain too.

No signature covers the address, so a damaged one was still listed. The format is documented and others read it, so the checksums go beside it: `holders.N` has one for each peer and address, and is durable before the receipt.
If that file is missing, as in a release's folder, or fails its own checksum, addresses go unchecked and no receipt is hidden.

**Tests.** `TestADamagedByteCostsAtMostOneReceipt`, `TestNoFlippedBitChangesAListedReceipt`.

**Cost.** Damaged stretches, and another chain's files, are slower to read. A write with a new holder takes two more fsyncs.
