# One client's questions for rows took a peer to 190 MB

**Found by** a tester, which is a model, on real processes.

**Cause.** A question of 46 bytes can have an answer of 2 MB. Every handler built its own, with copies, before any limit on replies saw it.

**Fix.** Rows are built one answer at a time, in the queue of the replays. So is a hint that copies a page of over 128 KiB. The same load now peaks at 63 MB, which is still a little over the 60 that is aimed at.

**Test.** `TestRowsAndLongPagesTakeTurns`.

**Cost.** Such questions wait behind replays, and past 12 from one host are told "busy".
