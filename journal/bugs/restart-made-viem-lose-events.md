# After a gateway's restart, viem lost events, or got no more

**Found by** a tester (a model). After 13.6 MB of events all 134 from the restart were lost, and after 34 MB none came again.

**Cause.** A cursor was only in memory, so the filter began again. One answer had up to 32 MB, and viem drops one of over 10 MiB.

**Fix.** An answer is counted in bytes of JSON, and stays below 10 MiB. Cursors are kept in the folder of a gateway or a node.

**Cost.** A file of at most 8 MiB, which each poll opens. A long backlog takes about twice the polls.

**Test.** `TestARestartRepeatsAtMostAPage`, `TestTheFileOfCursorsNeedNotBeTrusted` and `TestABlockWithManyLogsComesInPages`.
