# One bad sector hides a whole file of receipts

**Found by** a tester, which is a model, on real processes. With one sector of 44 unreadable, `receipts` listed none of 11,160 lines, and exited with 1.

**Cause,** by reading. The file is read whole or not at all.

**It is open.** The script is `receipts/receipts_bad_sector.py`.
