# A heavy block was fetched, and replayed twice, for each key

**Found by** a tester, which is a model, on real processes.

**How it showed.** At a block that hashes for 20 million gas, a call of 200 slots was refused after 21 s of processor time. At one of 12 MB, a call of 40 slots fetched 536 MB.

**Cause.** Holders decline to replay such a block. Each key's read then fetched and verified it, replayed it again for one piece, and threw the rest away.

**Fix.** The verifying replay keeps its outcome. A client's reads share one fetch for each block or tile, and the last 32 MiB of outcomes.
The fetch belongs to all who wait for it: it goes on when the first leaves, at another's expense, and ends with the last.

**Test.** `TestAHeavyBlockIsFetchedOnceForAllKeysThoughItsFirstReaderLeaves`.

**Cost.** Up to 32 MiB in a client that has met heavy blocks.
