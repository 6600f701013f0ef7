# Requests for missing data hold a browser's six connections

**Found by** a tester, which is a model. The last release has both faults. The script is `batches/browser_first_lookups.py`.

## A stored hash among pending ones, on a fresh page: partly fixed

- **How it showed:** with one dead peer, a stored hash that was asked for with ten pending ones waited 7.5 s in most pages, and was refused in 5 of 13.
- **Cause:** until some hash had been found, a search gave way only to one that was asked for a second later, however long it had hung.
- **Fix:** it also gives way after 4.5 s, the most that any later search gets.
- **Test:** "a first burst with the unknown ones first", in `test/clients/connections.test.mjs`. It fails without the fix.
- **After:** 10 pages of 10 were answered, but 8 of them only after 4.7 to 5.1 s. The script allows 5, so it stays open. With more pending hashes, the stored one can still miss its turn.
- **Cost:** of a first burst of over six searches that each take over 4.5 s, as few as two are answered, where six were.

## Reads of blocks that are not stored: open

- **How it showed:** one `eth_getLogs` over 20 missing blocks held all other requests for 7.5 s, and 18 of 30 were refused (`MODE=blocks`).
- **Cause:** the gateway searches for such a block until its timeout, and a read gives its connection up only to a call for a checkpoint.

Three fixes were worked through, and none was built. The provider cannot tell a read that will fail from a slow one.

| option | why not |
| --- | --- |
| reads become overdue as searches do | quick searches already get slow ones refused, and heavy blocks would join them |
| the last two connections try the newest calls while the other four hang | a wallet's pending hashes keep four hanging for good, so slow reads would evict each other |
| a range opens only four calls | it slows every range by a third, and two ranges or six single reads still fill the host |

A gateway could answer at once that it is still searching, which would free the connection. That changes the protocol.
