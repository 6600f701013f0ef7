# The store: plain files or Pebble

**Decision.** Two append-only files for each shard, a shared journal, and indexes on disk.

## The problem

A peer holds 25 to 250 shards, and a gigabyte is about 5,000 bundles and 300,000 locators. Four needs pull apart:

- A batch from the tip touches most shards, and should cost one fsync. That asks for one log.
- Dropping a shard must give its room back on a full disk. In one log, a shard is a little of every segment.
- The process should stay under 35 MB. An index of 16 bytes a locator would be 96 MB at 20 GB.
- The folder has a hard cap, and damage must cost little.

One log, and an index in memory, were ruled out by this arithmetic and never built. A file for each shard with a
journal in front meets all four, and pays by writing everything twice.

## Against Pebble

    cd experiments/storage && go run ./files load DIR 5000    # or ./pebble; then read, drop, damage

5,000 bundles of 160 KB and 300,000 locators in 128 shards, four blocks to a synced batch, with no contracts.
Pebble is v2.1.7 with a 2 MB cache, 4 MB memtables, no compression, and bundles in blob files. Each ran with
`GOMAXPROCS=2` on an AMD EPYC virtual machine that other work was loading heavily, so the times are rough.

| | files | Pebble |
| --- | --- | --- |
| load, s | 25.8 | 29.7 |
| written while loading, GB | 2.0 | 5.9 |
| folder afterwards, MB | 988 | 1,332 |
| peak resident while loading, MB | 15 | 51 |
| peak resident while reading, second run, MB | 13 | 31 |
| median read of a locator; of a bundle, µs | 9; 52 | 26; 96 |
| open, second run, ms | 202 | 12 |
| drop a shard of 7.7 MB: freed, MB; written | 7.7; nothing | 5.3; 28 MB |

Pebble opens faster, since the files scan up to 16,384 frames that no index covers yet.

One byte was then changed in a store of 500 blocks: at two random places and near the end of the largest file of each sort.

| file | items lost |
| --- | --- |
| files: bundles; locators | 1, 1, 1; 1, 1, 1 |
| files: index | 0, 0, 0 |
| Pebble: blob file | 1, 1, a panic |
| Pebble: table | 7, 9, 1,481 |
| Pebble: manifest | does not open, does not open, 0 |
| Pebble: old log; options | none |

The memory alone rules Pebble out, before the rest of a peer is counted. Its folder was also a third larger than its
data, which a hard cap would have to leave free.

## What was tuned

- Emptying the journal synced up to 256 files one by one. Eight at a time took a load of 1,000 blocks from 8.4 and
  7.8 s to 5.4 and 5.6 s.
- In a profile of 24 peers taking 300 blocks, growing buffers by `append` made 4.2 of 13.4 GB of all allocation,
  shared between the store and the item stream. The store now sizes a frame first.

## A wrong guess

The first version left 320 bytes in every item so that a short stub could be completed in place, through the
journal. The history then kept the epochs that short stubs need, so stubs never change. The field and the code
went before they were ever run, and data files became append-only.
