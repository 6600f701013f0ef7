# Two tests failed when a peer gained a copy in mid-test

**Found by** repeating them. Both took the holders of an item at one moment for its holders from then on.

| test | failed | the new copy |
| --- | --- | --- |
| `fetch.TestALastHolderIsReadThoughALiarHasBorrowedItsAddressOrItsID` | 4 of 140 runs; 0 of 80 at `ba63e99` | Repair gave the item to the 11th nearest peer within seconds of the load, as the wider core asks. The client had not banned that peer, and rightly read from it |
| `census.TestHoldersAreThoseThatProveIt` | once, with no log kept; 0 of 100 afterwards | Inferred: peers begin their mirrors 90 s after their start, and the test's last question ended at 84 to 90 s in 15 runs. `Holders` lists a mirror, and the sweep does not |

**Fix.** The product was right, so the tests changed. The first tries again with a new client if it was served by a peer that had no copy when the client started and has one now: 0 of 160 failed.
The second lets an honest peer be listed if it has the item when the list comes back. Each still requires all that it did of the peers that had the item before.
