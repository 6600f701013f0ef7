# A block with no logs had every bit of its bloom set

Found by a tester (a model). Ponder checks a block's `logsBloom` against `eth_getLogs`, and stopped for good at a block with one plain payment.

**Cause.** A header has no bloom, so every block with a transaction got a constant that rules nothing out.

**Fix.** The true bloom. A bundle's head has only the hashes of receipts, so even "no logs" takes a replay, and the true bloom then costs only its hashing.

**Tests.** `TestABlocksBloomIsThatOfItsReceipts`; `test/geth` compares it with geth's.

**Cost.** `eth_getBlockByNumber` without transactions fetches the whole bundle, where it fetched the head. A following request for that block's logs, receipts or traces is then answered from memory.
