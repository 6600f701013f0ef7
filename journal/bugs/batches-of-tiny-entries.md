# Batches of tiny entries took a gateway past 512 MB

**Found by** a tester, which was a model, as a lead. It repeated on real processes: 1,000 callers with 1,000 entries of two bytes each, behind one that waits, took 540 MB, and a refusal took 37 s.

**Cause.** A batch paid ten times its body, but an entry takes about 700 bytes however short it is.

**Fix.** It pays 1 KiB for each entry. The same flood then took 341 MB, with [a first form of the fix](batches-lock-up.md).

**Test.** `TestABatchPaysForItsEntriesHoweverShortTheyAre`, which fails without the fix.

**Left.** In that flood the latest refusal took 13 s, on cores shared with the callers.

**Cost.** At most about 150 batches of 1,000 entries run at once.
