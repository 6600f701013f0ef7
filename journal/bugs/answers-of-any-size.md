# A holder chose the size of its answer to a question

**Found by** a developer, which is a model, by reading each reply that can allocate.

**Cause.** A key is charged a fixed 32 KiB, but each of its questions took a reply as long as any bundle: 15 MiB, or 3 KB of blobs that unpack to as much. Blobs beside a hint were not even looked at, so their sender was never banned. One call has up to 48 keys on their way.

**Fix.** Each kind of question has a longest true answer, and at most one blob. The reader stops there, and bans the sender. Rows, which can truly take 2 MB, are charged to the request as they come.

The audits that follow a read had no budget at all, though a liar can make each of 256 fetch rows and replay heavy blocks. Each is now a task of the gateway's budget.

**Tests.** `TestAHolderCannotChooseTheSizeOfAnAnswer` and `TestAuditsAreWithinTheBudgetOfTheirRequests`. Neither fault was shown on real processes.

**Cost.** An overloaded gateway may drop an audit, and so ban a liar later.
