# On a full disk, a retirement could not end

**Found by** a tester, which is a model, on real processes.

**How it showed.** The peer handed everything over and exited with an error. `retire` said to start it again, and each start did the same.

**Cause.** Writing the word "done" needs a new block.

**Fix.** If that fails, the peer lengthens the file to a size that means the same, which needs none. A second, empty file would have done too, but
one left from an earlier retirement could pass for the end of a later one. It costs nothing.

**Test.** `TestRetirementEndsOnAFullDisk`, in `internal/peer/retirement`.
