# Two tracers' temporary file was 63 times their output

**Found by** a tester, which is a model, on real processes.

**How it showed.** A transaction hashed one megabyte 130 times. Its preimages, 2 MB of output, filled a temporary folder of 64 MB, and the trace failed.

**Cause.** Repeats were dropped within one sorted run, and between runs only when the file was read.

**Fix.** The set keeps each filed record's place under a short hash, and compares a new record with the one there.

**Test.** `TestNoRecordIsFiledTwice`.

**Cost.** 16 bytes of charged memory for each filed record, and a read of the file for each repeat.
