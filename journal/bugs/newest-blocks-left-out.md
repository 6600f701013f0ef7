# In a backfill, repair leaves out the newest blocks

**Found by** a tester, which is a model, on real processes. After seven deaths, a block that had just settled was on 4 hosts for 326 s. After a partition of 70 s, 35 blocks stayed on 5 or 6.

**Cause,** by reading. The one sync after a loss covers only blocks under the horizon, which trails by 20 to 40 s, and by the whole cut on a peer that was cut off.

**It is open.** Since repair goes on until a shard is whole, one run of each has done better, and still failed: 4 copies after 161 s and 8 after 295, and 12 blocks under 8 copies after 320 s. The scripts are `repairs/newest_blocks_not_rescued.py` and `repairs/no_union_after_partition.py`.
