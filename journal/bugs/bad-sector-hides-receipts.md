# One unreadable sector hid a whole file of receipts

**Found by** a tester, which is a model, on a loop device: 1 sector of 44 left 0 of 11,160 lines.

**Cause.** The file was read in one call, which gives all or nothing.

**Fix.** After a failure it is read sector by sector, as the files of history are. `receipts` lists what is left, names the file, and still exits with 1.

**Test.** `TestAnUnreadableSectorCostsOnlyItsReceipts`.
