# After one stall, many subscriptions never caught up

**Found by** a tester (a model). 16 sockets of 150 subscriptions were still 54 to 64 blocks behind four minutes after a stall of 45 s.

**Cause.** Each subscription that was over 16 blocks behind made its own search, four at a time. A round of those took longer than 16 blocks.

**Fix.** A socket's subscriptions that share a cursor read each block once, unless they are over 16 blocks behind for each of them. The same run was 2 blocks behind in the first minute.

**Cost.** Such a group fetches whole blocks that the index would have ruled out.

**Test.** `TestSubscriptionsThatLagShareOneRead`: 45 blocks took 204 searches and 4,590 replays, and now take 45 replays.
