# Legal logs made somebody else's account unreadable

**Found by** a tester, which is a model, on real processes.

**How it showed.** 270 blocks each logged 3,800 topics in the victim's row of the index. The victim's balance was then refused at every later block.

**Cause.** A hint calls a table "unknown" whether its row is full or its page is missing. The reader counted both as lost, and gave up at 256.

**Fix.** A read that has given up [starts again, thoroughly](../thorough-state-reads.md). One proved row shows a column full, and its tables then do not count.
Their blocks are asked in growing waves, after those that the index names, so a victim whom the attack never touched costs four more pieces.

**Test.** `TestFullRowsMakeNoAccountUnreadable`.

**Cost.** Such a read takes about five round trips for each level of full tables.

**Left.** If the last change near a key lies among such blocks, the reader must ask each later one, 128 at a time, and replay those that are heavy. Many thousands of them, or a few dozen heavy ones, outlast the default timeout.
Bisection was worked through on paper. Two blocks that show the same node on the path rule out all between them, but one write into the row in each block defeats that.
A full row of one block has no more to tell, so the cure is an index whose rows split. That is a new format, which attesters must sign.
