# `pin` took the root file from its owner

**Found by** a model that tested as an operator would: it ran `pin` as root on a file of mode 0640, and the user's group could no longer read it.

**Cause.** The file is replaced by a rename, and only its mode was carried over.

**Fix.** Its owner, group and extended attributes are carried over too, as far as the process may set them. That covers `anchor`, the node's root file and evidence. Other hard links still keep the old contents, which is the price of a replacement that no crash can tear.

**Test.** `TestAPublishedFileKeepsItsOwnerAndAttributes`.
