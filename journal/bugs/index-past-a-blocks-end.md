# An index past a block's end killed the gateway

- **Found by:** a tester (a model), on the released program.
- **How it showed:** after a question past a block's end, one about its last transaction panicked. In a batch that ended the process.
- **Cause:** such a replay keeps no execution, but the cache worked out what a block has from the count that was asked for. Nothing caught a panic in a request's goroutines.
- **Fix:** `Block.has` looks at the execution itself. `panics.Group` carries a panic from a request's goroutines to their owner, and JSON-RPC (-32603) and the Go package (a refusal) catch it there. [The transport's own goroutines](panic-in-the-transport.md) came later.
- **Tests:** `TestCachedAnswerDoesNotDependOnTheOneBefore`, `TestPanicFailsOnlyItsOwnCall`, `TestBugIsARefusalAndNoPanic`, `TestPanicWhileAReplyIsReadReachesTheCaller`.
- **Cost:** none.
