# Retired key files kept an upgraded node from starting

**Found by** a tester, which is a model.

**How it showed.** A node that had been given outside attesters still had its old key files. It refused to start, and advised `move-keys`, whose output then replaced the list of the real attesters.

**Cause.** Both went by the key files alone, though the journal's version says whether the node signs with them.

**Fix.** With a journal of version 3 the node starts, and says that the files can go. `move-keys` finds nothing to move.

**Test.** `TestRetiredKeyFilesNeitherStopANodeNorAreMoved`.

**Cost.** None.
