# Files that were put back past the capacity made a peer `disk_failing`

**Found by** a tester, which is a model, on real processes. A running peer got back the files that it had dropped to fit. At the next checkpoint it could not save its history, on a sound disk.

**Cause.** Only a folder that was over its capacity at the start got room beyond it for its upkeep.

**Fix.** So does one that is found over it when changed files are listed. It takes no items meanwhile, and that room ends once it fits.

**Test.** `TestFilesPutBackPastTheCapacityLeaveRoomForUpkeep`.

**Cost.** None. Files that fill the reserve and stay within the capacity get no such room, as at a start.
