# With 16 shard bits, a peer synced an index for every few locators

**Found by** a tester, which was a model, on real processes. Among 12 peers with 1,500 blocks and fsyncs of 5 ms, a last copy's rescue took 147 s, against 20 s with 6 bits. Each survivor made 22,000 fsyncs for 32 MB.

**Cause.** Past 32,768 entries that no index covers, each write indexes the tables that are furthest behind. With many shards those have two or three entries, and each index took two fsyncs, one after another, while all writes waited.
The other half of the fsyncs are of data files, and run 16 at once.

**Fix.** An index of one page, with nothing that a scan would not find, is not synced. After a power loss it is whole, old or torn, and a torn one is rebuilt like any damaged one.

**Rejected.** Leaving short tables without an index: up to a million entries would stay in memory.

**Test.** `TestManyShardsAreIndexedWithFewFsyncsAndSurviveAPowerLoss`, which counted 10,303 without the fix.

**Cost.** A start after a power loss may scan more short files.
