# A range of blocks with many logs took 2 GB while its reader paused

**Found by** a tester, which was a model, on real processes, in trying an earlier fix.

**Cause.** The 64 MB that may wait counted a block's bytes on the wire, and not the logs of its executions.

**Fix.** It counts `Block.Memory`, as the gateway's cache does.

**Test.** `TestTheLogsOfAWaitingBlockCount`, which fails without the fix. The first case then took 296 MB.

**Cost.** Somewhat fewer ordinary blocks can wait behind a slow one.
