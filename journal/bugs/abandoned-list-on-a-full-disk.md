# On a full disk, `retire --abandon` did not list what it gave up

**Found by** a tester, which is a model.

**Cause.** The peer answers the command through a file. With no room for that, the command could only point to the peer's log, which may be on the same disk.

**Fix.** A peer keeps a file of 16 KiB ready, and overwrites it.

**Test.** `TestWhatWasGivenUpIsListedOnADiskThatHasFilled`. **Cost.** Those 16 KiB.

**What is left.** A longer list, of some 2,000 separate blocks or 300 files, still ends by pointing to the log. So does any list on a file system that copies on write, or that has been full since the upgrade.
