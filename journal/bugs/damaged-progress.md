# One bit in a bridge's progress made it skip blocks

**Found by** a tester, which is a model, on real processes.

**How it showed.** `"settled":[[1,10]]` became `[[1,30]]`. The bridge offered nothing, and exited with 0 while twenty blocks were on no peer.

**Cause.** The file had no checksum.

**Fix.** It ends with a CRC-32 of its text. The version stays 1, so other programs read it as before. A file without the field may have no unknown one, or damage to the field's name would turn the check off.
In such a file what is settled must be stored, and only what both lists say is believed: no single bit can add a block to both.

**Test.** `TestNoFlippedBitInProgressCountsABlock` flips every bit of both forms.

**Cost.** On an upgrade, blocks that were stored and not yet settled are not listed until they have been offered again, which they were to be anyway. A file that is edited by hand counts as damaged.
