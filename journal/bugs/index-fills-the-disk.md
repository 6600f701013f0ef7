# The index filled an attester's or the node's disk, and the chain stopped

**Found by** a tester, which is a model.

**How it showed.** After an upgrade, attesters with small disks built the index until no room was left. They could not save their histories, signed nothing, and did not start again. On the node's disk the chain stopped growing.

**Cause.** The index shares a folder with the history, and kept nothing back. To drop its unfinished end it first wrote a new size, for which there was no room.

**Fix.** Its files go through a `disk.Spare`, which leaves the last room free. A margin alone does not help a disk that is full already, or that a log fills later. So a save of the history or the journal that finds the disk full cuts the index's largest file, and tries again.
The index then goes back only to the last block that its files still reach, and saves its size last.

**Tests.** `TestNoStateOfTheIndexStopsACheckpointOrAStart`, over 30 seeds, and `TestSpareFilesLeaveRoomAndGiveUpNoMoreThanIsNeeded`.

**Cost.** Three more system calls for each write of the index. A program that keeps filling the disk takes the whole index with it in the end, and that must be built again.
