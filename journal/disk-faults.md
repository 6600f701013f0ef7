# A disk that says yes, and keeps nothing

**Decision.** The store never checks a write by reading it back, and asks before each receipt whether a restart would find the folder.
Every writer's failure is recorded in one place, `disk.Quota`. Each frame of the journal has a parity sector.

## A failed fsync

Linux marks the pages of a failed fsync clean, reports the error once, and goes on serving them from its cache. `b6ef0fa` knew that while it ran, but
a start skipped each write of the journal whose bytes it could read back. So a failed fsync and a restart lost 16 of 16 confirmed items.

The test disk kept such pages dirty. As soon as it gave them up, a test that was already there failed: 14 of 39 items were served in
`TestCrashOrFailureAtEveryWriteOfTheJournalsLaps`. A start is now the same as a recovery from a failure, and the switch between the two is gone.

| the same kind, elsewhere | now |
| --- | --- |
| a process ends between a rename and the folder's fsync; the next one trusts the history or identity that it sees | opening a folder syncs it, and the store confirms nothing until that has worked |
| the journal is emptied but that is not synced; the next process drops a shard, and a power loss replays the old journal | a start syncs the journal even if it is empty |
| a file with unsynced writes is closed to save descriptors; once the kernel drops the inode, it forgets the error | such a file stays open |
| the abandoned pages leave the cache, and a read forgets an item that the journal still has | damage in an unsynced file replays the journal first |
| an archive's last line loses a page in its middle, and the chain will not open | that line is dropped, like a torn one |
| a bridge's receipts | were safe: it stops, and its next run begins a new file |

These were found by reading. None of this was tried on a real device that fails.

## A detached folder

Writes and fsyncs succeed on a file that has been deleted or lazily unmounted. `b6ef0fa` also opened files by path, so a swapped folder got a part of the store.
Files are now opened relative to the folder, and `Probe` compares the folder with what is at its path. When the folder's time of change has moved, it also looks
for each open file in it. Otherwise it costs a `stat` and a `statfs`, and the second tells the room on the device.

A devnet of 9 peers took two blocks a second. Each row is one peer, in the 110 s after its fault:

| | `b6ef0fa`: items signed for; lines logged; health | `092406e` |
| --- | --- | --- |
| folder renamed, an empty one at its path | 13,078; 0; all is well | 0; 12; `disk_failing` |
| lazy unmount | 13,050; 0; all is well | 0; 12; `disk_failing` |
| files deleted | 12,935; 0; all is well | 0; 13; `disk_failing`, claims nothing |
| folder deleted | not counted; 1,243; all is well | 0; 16; `disk_failing`, claims nothing |

Admission wrote most of the lines on the right, one for each offer that it refused. Without those, a run of 60 s at `fd42bae` logged 1 to 3.

A moved folder goes on being served and claimed. It might be the last copy, and its claims are true until the process ends, which repair treats as any death.
A lost file is a fault until a restart, since it may have been the identity or the history, which only a start makes again.

A peer on a 16 MB tmpfs, with the default 5 GB, joined a network of 200 blocks. In 120 s it received 441 MB before, and 17.5 MB after.
The first attempt filled only a third of that disk: the room set aside for the history was still a share of the 5 GB.

## A bad sector in the journal

| design | a bad sector costs | price |
| --- | --- | --- |
| one checksum for the batch | the batch: 37 of 59 items in the test | |
| a record for each item (not built) | the items in it | a torn batch can leave a bundle without its code, so a start must check each |
| every frame twice (not built) | nothing | twice the journal's bytes |
| **a parity sector** | nothing | about 7 KB a batch: 318 KB written for a bundle, in place of 311 |

The parity does not say which sector is wrong. Each is tried until the frame's checksums pass.

## Threads

Each call that waits for a disk holds a thread, and the packaged unit allows 128. `disk.Dir` now lets 32 wait, whoever calls. Reads of cached bytes pass by.
The unit did not restart on exit code 2, which Go also gives a panic. `GOTRACEBACK=crash` would tell the two apart, but can leave a core with the peer's key in it.
So the unit restarts on any failure, and a wrong option is logged every 10 s.
