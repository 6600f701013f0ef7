# A peer took its own drops for missing files

**Found by** a tester, which is a model, on real processes. [An earlier fix](files-put-back.md) had made it hold a retirement.

**How it showed.** A peer on a full disk dropped shards. After a restart it asked for their files, and would not retire.

**Cause.** The roll was not written during a fault, and a full disk is one. The files were removed all the same.

**Fix.** Before a drop on a full disk, the roll is written over its own file without those shards, which takes no room. If that fails, it is tried every 10 s and at a stop.
A wait also ends during a fault, once the file is back.

**Rejected.** Writing the roll after the drop has made room: whatever filled the disk takes that too.

**Tests.** `TestAShardThatIsDroppedOnAFullDiskIsNotAwaited` and `TestAFileThatIsBackIsNotAwaitedDuringAFault`.

**Cost.** A power loss in that write can tear the roll, and the next start then awaits nothing.
A file system that copies on write may refuse it. The peer then asks for the files, but retires once others have shown their blocks.
