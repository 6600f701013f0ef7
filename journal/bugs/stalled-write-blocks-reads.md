# While one write hung, no file could be opened for reading

**Found by** a tester, which is a model. With its file system frozen for a snapshot, a peer with 3,659 files refused all 20 sampled transactions.

**Cause.** Opening any file took the lock that a creation or a rename holds while it waits for the disk.

**Fix.** Files are opened with no lock. A handle is kept only if no rename or removal ended meanwhile.

**Tests.** `TestAFileOpensWhileARenameHangs`, and `TestNoReaderKeepsAFileThatWasReplaced` for what the lock was for.

**Cost.** None that is known.
