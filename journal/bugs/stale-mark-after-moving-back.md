# A node that moved away and back believed its old mark, and signed a second history

**Found by** a tester, which is a model, on real processes.

**How it showed.** A node with its own keys was restored on a second machine, and signed on. Later a backup from there, which lacked a final transaction, was restored on the first. With no peer up, it started unasked.

**Cause.** Any original mark beside the root file cleared a copy. But a mark says only what was signed on its own machine.

**Fix.** A folder notes the birth of the place where it keeps its second mark, and only a mark there clears its copies. That does nothing for a backup from before the move, so every start of such a node on a copy
now [needs a peer's answer](restore-heard-no-peer.md) or the second word. Nearby: a release's folder passed for one that is being upgraded even beside a mark of its own keys, which shows that the upgrade is past.

**Tests.** `TestAMarkClearsNoCopyFromAnotherMachine` and `TestAReleasesBackupShowsBesideAnyMark`. `TestARestoredNodeGoesByItsMark` now also demands a refusal first, as it has no peers.

**Cost.** A restore with no peer up needs a word, even on the same machine.

**What cannot be told.** [The folder that a move leaves on another machine](rolled-back-signers.md) is still an original. Only the peers stop a node on it.
