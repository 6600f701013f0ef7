# The node gave a part of a range of logs as the whole

Found by a tester (a model): 225 of 1,471 logs, for a range that ended ten blocks past the tip. An indexer would skip the rest.

**Cause.** The search took the first block that does not exist for the end of the range.

**Fix.** Error -32602, as geth gives, also if a reorg shortens the chain during the search. **Test.** `TestErrors`.
