# An idle gateway was busy with itself

- **Found by:** a tester (a model), on the released program.
- **How it showed:** `eth_getLogs`, or a batch, over six blocks of 35 MB was refused as busy with other requests, every time.
- **Cause:** a request's parts were rivals for memory, finished ones kept their blocks, and the youngest was failed.
- **Fix:** each part lets go of its block when it is done, and one that lacked memory runs again alone. A read of state holds one block at a time. A first version went on through a whole range after a block had lacked memory, and looked at all of a fetch's waiters whenever one left, so under 1,000 batches of ranges its refusals came after 8.2 s.
- **Tests:** `TestRequestIsNotTooBusyWithItself`.
- **Cost:** such a part is fetched twice. A busy gateway tries one more part before it refuses a request's rest.
