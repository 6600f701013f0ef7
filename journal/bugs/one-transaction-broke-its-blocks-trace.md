# One long transaction broke the connection for its whole block's trace

**Found by** a tester (a model), on Ethereum. A loop of 1.45 Mgas was rightly `too_large` by itself. In its block's trace the gateway broke the connection, on every try.

**Cause.** A trace met the budget's limit for one request before its own of 128 MiB. That fails the request's task for good, and the answer had begun. A panic of geth's `erc7562Tracer` also failed the whole block.

**Fix.** The tracer asks how much room its task has, stops under it, and gives its memory back after each transaction. A tracer that cannot follow a transaction is `unsupported`. Both are an `error` in that transaction's entry.

**The same with a crowd.** With that fixed, eight callers asked at once for a block's trace of 16 to 60 MB, and up to six had their connections broken. A later transaction needed more memory than the first, and the answer was displaced after it had begun.
Such an answer is now made again, as after a pause, for up to 30 s. In five such crowds none was broken, the last ended after 1.5 to 11 s, and the gateway stayed under 390 MB.

**Left.** An answer that held under 1 MiB when it began is not made again.

**Tests.** `TestATransactionThatCannotBeTracedCostsItsBlockOnlyItsEntry`, `TestAnAnswerThatIsRefusedMoreMemoryOnItsWayIsMadeAgain`.
