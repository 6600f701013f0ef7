# A far client never learnt the newest block

- **Found by:** a tester (a model), on the released program.
- **How it showed:** with a round trip of over 1 s, `eth_blockNumber` was always refused, though stored blocks came.
- **Cause:** each round of questions was cancelled after 1 s, so no answer could arrive.
- **Fix:** a new round starts each second, and the earlier ones go on.
- **Tests:** `TestFarClientLearnsTheNewestBlock`.
- **Cost:** calls to silent peers stay open until the request ends.
