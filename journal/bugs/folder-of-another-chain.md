# A folder was taken for that of another chain with the same attesters

**Found by** a tester, which is a model.

**How it showed.** An operator began a second chain with the first one's keys, and restarted peers and bridge with its root file. No folder was refused, the
bridge exited with success, and the blocks traced on neither chain.

**Cause.** A folder names its network by chain, shard bits and attesters. A saved history that conflicted with the pin was treated as none, and overwritten.

**Fix.** Such a folder is refused at the start, unchanged. If the pin is too far ahead to compare, the difference shows at the first pull that reaches the pin, or
when the missed epoch comes. From then on the log proves and saves nothing, and health says why.

**Tests.** `TestAFolderOfAnotherHistoryProvesNothingAndStaysAsItWas`, `TestAFolderOfAnotherChainWithTheSameAttestersIsRefused`.

**What is left.** Until then the peer cannot be told from one that is merely older than the pin, and serves the first chain's blocks on the attesters' signatures.
Closing that needs a root file that shows more of its history than the peaks, such as the path of block 0.

**Wrong guess.** I first let the pin replace such a log. The store would then have signed for the new chain's blocks while it held the old one's.
