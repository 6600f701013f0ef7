# A node that was rolled back with its only bootstrap peer signed a second history

**Found by** a tester, which is a model, on real processes.

**How it showed.** One disk held the node and the root file's one peer. It went back to a snapshot, and both started together. In 4 of 7 boots the node signed other blocks, though nine peers had the newest checkpoint.

**Cause.** The node asked only the named peers, and one that has just started answers from its disk.

**Fix.** It also asks up to 16 others that each named peer knows. A peer that names nobody yet is asked again, within the same 2 s.

**Test.** `TestSignedLooksPastAPeerThatHasJustStarted`. On real processes, 24 boots of 24 were refused.

**Cost.** A start waits the 2 s if any of those peers is down, or a named one knows no other.

**What is left.** If the only named peer comes up later than that, a snapshot still looks like a restart, which must work with no peers.
