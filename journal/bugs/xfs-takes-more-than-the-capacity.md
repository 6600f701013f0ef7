# On XFS a folder took 1.5 times its capacity

**Found by** a tester, which was a model, with `du` on a real peer's folder.

**Cause.** When a write needs new blocks at a file's end, XFS sets aside about as many again as the file has. It keeps them while the file is open, and a store keeps its files open.

**Fix.** On XFS each write first allocates just its own blocks, with `fallocate`. To cut the file to its length afterwards would also free them, but could race with the next write.

**Test.** `TestAGrowingFileTakesLittleMoreThanItsLength`, which fails without the fix only with `TMPDIR` on XFS.

**Cost.** One more system call for each write on XFS, where files may also be in more pieces. That was not timed.
