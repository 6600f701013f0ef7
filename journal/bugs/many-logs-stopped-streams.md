# One block with many logs stopped filters and subscriptions for good

**Found by** two testers (models), with 65,000 to 300,000 empty logs. A socket stayed open and silent, or was closed for the wrong block.

**Cause.** A cursor was a whole block, so a page had to hold all of its events. The stage that shrank a page did not hear of a later stage's failure.

**Fix.** A cursor is a block and a log's index. A block that fills several pages is replayed apart, and kept for them.

**Cost.** Such a block is held for up to a minute, within the budget. 300,000 logs take a filter 11 polls.

**Test.** `TestABlockWithManyLogsComesInPages`, and the large block in `test/clients/following.test.mjs`.
