# Every second receipt of a large block was refused

- **Found by:** a tester (a model), on the released program.
- **How it showed:** on a 10 Mbit/s line, receipts 1, 3 and 5 of a block of 11 MB were refused, and 0, 2 and 4 came at once.
- **Cause:** the cache turns a second question into a fetch of the whole block, and had no way back.
- **Fix:** a caller waits for more than it needs for a fifth of its time, and then fetches just its part. Such fetches of one block queue, smallest first, and the cache remembers that the block is long. Never fetching the whole would make a block's receipts cost the square of its length.
- **Tests:** `TestEachOfALongBlocksFirstTransactionsComesInTurn`, `TestSmallRequestsDoNotFailWithAWholeBlock`.
- **Cost:** one request of a long block takes 1.5 s more, and later ones each fetch their own start of it.
