# Every second receipt of a large block was refused

- **Found by:** a tester (a model), on the released program.
- **How it showed:** on a 10 Mbit/s line, receipts 1, 3 and 5 of a block of 11 MB were refused, and 0, 2 and 4 came at once.
- **Cause:** the cache turns a second question into a fetch of the whole block, and had no way back.
- **Fix:** a caller waits for more than it needs for a fifth of its time, and then fetches just its part. Such fetches of one block queue, smallest first, and the cache remembers that the block is long. Never fetching the whole would make a block's receipts cost the square of its length.
- **Tests:** `TestEachOfALongBlocksFirstTransactionsComesInTurn`, `TestSmallRequestsDoNotFailWithAWholeBlock`.
- **Cost:** one request of a long block takes 1.5 s more, and later ones each fetch their own start of it.

## The fix refused other requests
A tester (a model) found that an overdue caller fetched nearly the whole block again, beside the first fetch or in its place, so a block that took 5 to 7 s was refused.
A fetch now reports what it has verified, and an overdue caller takes that start as soon as it is enough. It fetches for itself only if no transaction has come, or if it needs at most
a quarter of them and they come too slowly. Counting transactions alone was rejected: one of them can be most of a block. `TestOverdueCallerIsServedByTheFetchUnderWay` shows it.
Callers who ask for different starts of a new block at one moment still make two fetches, as in the release.
