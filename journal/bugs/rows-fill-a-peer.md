# One client's questions for rows took a peer to 190 MB

**Found by** a tester, which is a model, on real processes.

**Cause.** A question of 46 bytes can have an answer of 2 MB. Every handler built its own, with copies, before any limit on replies saw it.

**Fix.** Rows are built one answer at a time, in the queue of the replays. So is a hint that copies a page of over 128 KiB. That gave 63 MB. Joining the rows once, in place of growing one slice, gave 53. To claim the reply's memory before copying it gained nothing more, and was dropped.

**Test.** `TestRowsAndLongPagesTakeTurns`.

**Cost.** Such questions wait behind replays, and past 12 from one host are told "busy".
