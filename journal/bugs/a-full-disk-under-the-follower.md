# A full disk ended the follower with a panic that hid the cause

**Found by** a reviewer, which is a model, on disks of nine sizes from 1 to 62 MB. No release had the follower.

**How it showed.** Every run ended with a Go panic and exit code 2, which means wrong usage. In seven, the text was an address in memory and `sync: unlock of unlocked mutex`. Nothing was lost: with room, each folder went on to the right chain.

**Cause.** Pebble panics when it cannot write its log, and may then unlock a mutex twice, which nothing can recover from. The follower's own error for a failing disk was never reached.

**Fix.** Pebble's `OnDiskFull` ends the program with a message and exit code 1. geth lets nobody choose Pebble's file system, so the program replaces the default one. A check of free space would have needed a threshold, and could still lose the race.

**Test.** The last in `test/ethereum/manual.test.mjs` fills the disk twice before it begins to kill the follower.

**Other failed writes.** In `a598475b`, any other failure of a write was still a panic, since `OnDiskFull` sees only that one error. The follower now wraps the file system itself, and ends with the cause at any failed write, sync or rename.
The same test limits the size of a file. A failure that would have passed, as in a compaction, now ends the follower too.
