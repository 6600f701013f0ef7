# A stale chain passed for fresh after the peers had restarted

**Found by** reading the project's own records.

**Cause.** A peer counted the age of its newest checkpoint from its own start.

**Fix.** Once the history has not grown for 30 s, the peer writes its size and the time to the file `quiet`, and a start goes on from there.

**Test.** `TestAStaleChainIsStaleAfterEveryPeerRestarts`. On real processes too, the check had passed and now fails.

**Cost.** One small write for each pause of the chain.

**Left.** Five hosts that claim room falsely still hide `full`, since free room cannot be proved. The check fails all the same, as `stale`, once a block goes unstored.
