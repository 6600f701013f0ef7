# One bad sector in the identity kept a peer from starting

**Found by** a tester, which is a model. With reads of that file failing, the peer exited and served nothing.

**Cause.** Both copies of the key lay in one sector, and any error of reading it ended the start.

**Fix.** A second file has a spare copy. If neither gives the key, the peer runs with one that stands in. A read error may pass, so the file that failed is never written over, and its key wins once it can be read.

**Test.** `TestAnUnreadableIdentityIsNotReplaced`, which had demanded that the start fail.

**Cost.** One more file of 82 bytes.
