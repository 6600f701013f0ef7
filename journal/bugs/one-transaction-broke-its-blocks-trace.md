# One long transaction broke the connection for its whole block's trace

**Found by** a tester (a model), on Ethereum. A loop of 1.45 Mgas was rightly `too_large` by itself. In its block's trace the gateway broke the connection, on every try.

**Cause.** A trace met the budget's limit for one request before its own of 128 MiB. That fails the request's task for good, and the answer had begun. A panic of geth's `erc7562Tracer` also failed the whole block.

**Fix.** The tracer asks how much room its task has, stops under it, and gives its memory back after each transaction. A tracer that cannot follow a transaction is `unsupported`. Both are an `error` in that transaction's entry.

**Test.** `TestATransactionThatCannotBeTracedCostsItsBlockOnlyItsEntry`.
