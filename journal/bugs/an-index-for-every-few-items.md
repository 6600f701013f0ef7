# With 16 shard bits, a peer synced an index for every few locators

**Found by** a tester, which was a model, on real processes. Among 12 peers with 1,500 blocks and fsyncs of 5 ms, a last copy's rescue took 147 s, against 20 s with 6 bits. Each survivor made 22,000 fsyncs for 32 MB.

**Cause.** Past 32,768 entries that no index covers, each write indexes the tables that are furthest behind. With many shards those have two or three entries, and each index took two fsyncs, one after another, while all writes waited.
The other half of the fsyncs are of data files, and run 16 at once.

**Fix.** An index of one page, with nothing that a scan would not find, is not synced. After a power loss it is whole, old or torn, and a torn one is rebuilt like any damaged one.

That halved the fsyncs and gained no time: on six busy cores the backfill took 702 s, and the rescue 154. A profile showed three quarters of a peer's time in `Dir.Probe`, which ended each index and looked for each of 2,200 open files. So:

- Such an index is not followed by a probe. Each `Put` still is.
- The backlog may be 4 entries for each shard, so that an index is written for several items, and not for each.
- `closeIdle` goes through only the files that it may close. Searching all at each open was a quarter of the time that was left.

With the first two, on the same cores, the backfill took 216 s and the rescue 32. With all three, on quieter cores, they took 73 and 22 s, against 43 and 13 with 6 bits. Peers peaked at 50 to 56 MB.

**Rejected.** Leaving short tables without an index: up to a million entries would stay in memory.

**Test.** `TestManyShardsAreIndexedWithFewFsyncsAndSurviveAPowerLoss`, which counted 10,303 without the fix, and then 1,560 probes. It has 13 bits, so that indexes are still written. `TestShardsOfAnItemOrTwoGetNoIndexes` has 16, and counted 5,150 indexes.

**Cost.** A start after a power loss may scan more short files. With all 65,536 shards, unindexed entries take up to 4 MB.

**Left.** `Tidy` lists the whole folder every 10 s while writes wait, which takes 0.4 s for 45,000 files.
