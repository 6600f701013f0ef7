# Selective searches were refused, and one matched too much

**Found by** two testers (models), by Erigon's, geth's and Otterscan's behaviour.

**Cause.** `trace_filter` always searched by `fromAddress`, even with 129 of them beside one recipient, and counted a union's two lists as one. It matched a failed creation by an address that its frame lacks. `eth_newFilter` refused a `blockHash`. `ots_searchTransactionsBefore` did not bound its block by the newest.

**Fix.** The shorter list is searched when `fromAddress` is too long, and a search takes 256 accounts. A failed creation has no recipient. A `blockHash` is a range of one block. A block past the newest gives the first page.

**Cost.** An earlier JavaScript package rejects the evidence of a search for 129 to 256 accounts.

**Test.** `TestSelectiveSearchesAreAnsweredAndExact` and `TestThePastComesOnceWhoeverFetchesIt`.
