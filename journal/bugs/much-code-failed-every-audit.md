# A bridge never ended on a block with much code

**Found by** a full run of the tests: the set-up of `TestALastCopyOfMuchCodeIsSentOnceBeforeAnyTwice` waited 30 simulated minutes for its bridge. Of 52 repeats, 5 had not ended after 5 minutes, and were offering the block again and again.

**Cause.** An audit that allows for a slow line gave time for bytes only up to the item's listed size, or 256 KiB, and a listed size leaves out code. So a part with 12 MB of code had 13 s, however steadily it came.
The bridge asked about 18 holders at once, who shared its line, and nearly all were late. That was an old fault, which `status` shared. It began to matter when [receipts stopped outweighing a failed proof](../one-answer-to-stored.md).

**Fix.** In such an audit every byte that comes earns time, as its comment had always said. All 52 repeats then ended within 2 minutes, and none offered the block again.

**Cost.** A liar that sends junk can keep one of a bridge's or a census's audits going for as long as the largest item would take, without having to list a large size first.

**Test.** `TestASlowHolderOfMuchCodePassesAnAuditThatAllowsForThat`. Its first form slowed every line just before the audit, and failed 1 run of 10 with the fix. That was not traced; [a line that turns slow](a-slow-line-stores-nothing.md) is an open bug. It now starts the holder with a limit, and passed 40 of 40.
