# One bit in a history file cost every item of its epoch

**Found by** a tester, which is a model.

**How it showed.** One bit of `history.0` was flipped on a last holder. All its blocks of that epoch were refused.

**Cause.** The file was accepted only whole, and had no redundancy. The same held for the tip and the roots, and a tip that
could not be read was taken for none, and overwritten.

**Fix.** Every history file has a checksum in each sector, and one sector of parity. A scrub mends them. A read that fails is tried
again, and an unread tip is renamed before a new one is written.

**Tests.** `TestNoOneSectorCostsAnything`, `TestAFileThatCannotBeReadIsNeitherLostNorGivenUp`, `TestFilesWithoutParityOpenWholeAndGetIt`.
A file of an earlier release that already has a wrong bit is put right by trying each bit against the root: `TestTheRootFindsAWrongBitInAFileWithoutParity`.

**Cost.** 4 KB more for each file, which is 24 KB an epoch in place of 20. Earlier releases cannot read these files.
