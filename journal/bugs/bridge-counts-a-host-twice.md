# A bridge counted one host twice, and a moved peer at its old host

**Found by** two testers, which are models, on real processes.

**How it showed.** With four peers, one came back with an empty folder, and every block counted as stored on 5 hosts. With five, two exchanged addresses, and the blocks that were waiting never counted.

**Cause.** A receipt pointed at what the planner knew when it was signed, for good. Hosts were compared as pointers, and a host that had been forgotten got a new one.
A moved peer's receipt kept its old host, and kept the item from being offered to it at the new one.

**Fix.** Hosts are compared as the prefixes that the root file's rule gives. A receipt stops counting for a waiting item once the table lacks that identity at that address.
Comparing by value alone would have passed the first case, and still counted a peer that had left for good as one of the five.

**Tests.** `TestAWipedPeersHostCountsOnce`, `TestAPeerThatHasLeftIsNotOneOfTheFive`, `TestWaitingBlocksAreStoredAfterTwoPeersExchangeAddresses`.

**Cost.** A peer that drops out of one survey is offered the waiting items again. It has them, so it only signs.
