# Every write went through every shard

**Found by** a tester, which is a model, on real processes: with the default 65,536 shards, peers took 150 to 270 MB and several cores for a few hundred blocks. This is the store's part of that.

**Cause.** The free room, the indexes that are due and the statistics were summed over all tables for each write. The statistics also sorted them.

**Fix.** The sums are kept as tables are published. One ranking of the indexes that are behind serves for a sixty-fourth of the tables.

**Test.** `TestAWriteAllocatesNoMoreAmongManyShards`. Every test that checks a store's holdings also compares the sums with the tables.

**Left.** Each file of items still takes about half a kilobyte of memory, and the folder is listed every 10 s.
