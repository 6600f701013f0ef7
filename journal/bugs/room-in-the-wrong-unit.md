# Free room was counted in the wrong unit on some file systems

**Found by** a tester, which is a model. With the 1 MiB `f_bsize` of virtiofs, set by strace, a peer offered 4,208 MB of a 16.8 MB device.

**Cause.** Linux counts blocks in units of `f_frsize`.

**Fix.** It uses that unit. **Test.** `TestRoomIsCountedInTheDevicesOwnUnit`. **Cost.** None.
