# An honest holder was banned for a long excerpt

**Found by** reading, before any release had it.

**Cause.** A reader stops at a frame that is longer than its question's true answer can be, and takes it for a lie. That bound was 10 KB for all but rows. An excerpt has whole transactions and receipts, and had no bound of its own.

**Fix.** An excerpt has at most 2 MiB, which is one constant for the holder and the reader. A holder whose excerpt would be longer says that the block is too heavy, and the reader replays it.

**Test.** `TestALongExcerptGetsNobodyBanned`.
