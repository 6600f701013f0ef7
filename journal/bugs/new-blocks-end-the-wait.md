# New blocks ended the wait for a file that was away

**Found by** a tester, which is a model, on real processes.

**How it showed.** A last holder's files of bundles were away while as many new blocks came. A sweep then deleted the old blocks' contracts, so the files were of no use when they came back.

**Cause.** The roll had only a count for each shard, and any bundle made up for any other.

**Fix.** It also has the range of their blocks, and only bundles in that range count. The file has a new name, so a roll without ranges, which no release wrote, is not read.

**Test.** `TestOtherBlocksEndNoWaitForAFile`. On real processes, 16 blocks of 16 now trace.

**Cost.** Up to 8 more bytes of roll for each shard.

**What was left.** A block in that range which the peer never had still counted: see [the next fix](backfill-ends-the-wait.md).
