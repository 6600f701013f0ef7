# A backfill ended the wait for a file that was away

**Found by** a tester, which is a model, on real processes.

**How it showed.** A last holder of blocks 1 to 10 and 111 to 120 started with its bundles away. A bridge stored the blocks between. The peer then retired, and the old blocks were lost.

**Cause.** The roll had a count and a range for each shard, and any block in the range made up for any other.

**Fix.** It names the blocks, as runs of the shard's own. A shard that is whole has one run, which is known without a read. One with holes costs a read of its index at a start, and when it has changed.

**Wrong guess.** The last fix held that naming the blocks would make the roll as long as the indexes.

**Elsewhere.** Reads forget the bundles of a file that has gone. A stop within 10 s of that took them off the roll. They now stay on it.

**Tests.** `TestABackfillEndsNoWaitForTheBlocksAroundIt` and `TestAFileThatReadsHaveMissedStaysOnTheRoll`.

**Cost.** A new name and format for the roll, which no release has written.
