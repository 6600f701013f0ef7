# `retire --abandon` needed a free inode

**Found by** a tester, which is a model, on real processes. It exited with "open retire-abandon: no space left on device".

**Cause.** The request had a blank file ready, and the leave to abandon had none.

**Fix.** It has one too, `retire-keep`, and withdrawing the leave gives that back. A hard link was rejected, since tmpfs counts one as an inode.

**Test.** `TestLeaveToAbandonNeedsNoNewFile`.

**Cost.** One more empty file in a peer's folder.
