# A deleted index keeps its room

**Found by** a tester, which is a model, trying the fixes on real processes. The disk filled on an idle chain, and the owner removed the index. Nothing more was saved or signed until a restart.

**Cause,** by reading. `disk.Spare` keeps deleted files open until the index's next write, which needs a saved block.

**Fix.** A save that finds the disk full first has those files closed.

**Test.** `TestDeletedSpareFilesGiveUpTheirRoom`, which failed without the fix.

**Cost.** One more try at a save on a full disk.
