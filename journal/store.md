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

## Bad sectors

At first an error in reading forgot nothing, since it may pass. So an item in a bad sector stayed listed, counted as a
copy, was never repaired, and failed every batch that named it. A test that spoils each sector of each file in turn
found more of the kind: a scan or the journal's replay that met the sector kept the peer from starting. A disk also
cannot add to a sector that it cannot read, so one at the end of a file would have refused that shard for good.

Forgetting for good on any error was ruled out, since a loose cable could then cost a last copy. Forgetting is
reversible instead. The bytes stay, the index notes that some were unreadable, and each scrub reads that file afresh.
That costs one more pass over such a file, during which writes wait.

## Small batches, and large shards

Among 20,000 peers a backfill's batch is one bundle, or 40 locators for 21 shards. A 20 GB peer has 230,000 locators in a shard.

    go test ./internal/store -run XX -bench Put -benchtime 1000x -cpu 1    # then Get, LargeShard

Each side ran twice, in turn, on ext4 on a busy AMD EPYC virtual machine. Time is the process's CPU for a `Put`, and else the clock's.

| | `9f7c46b`, µs | garbage | `3568db7`, µs | garbage |
| --- | --- | --- | --- | --- |
| put 40 locators | 961, 976 | 477 KB | 630, 514 | 41 KB |
| put a bundle | 948, 877 | 385 KB | 719, 657 | 7 KB |
| get a locator | 6.0, 6.9 | 5 KB | 3.8, 5.4 | 0.8 KB |
| miss one | 3.6, 3.7 | 4 KB | 1.9, 2.0 | 8 B |
| get a bundle and 19 blobs | 134, 111 | 221 KB | 94, 111 | 219 KB |
| large shard: write the index | 29,000 | 52 MB | 16,000 | 0.6 MB |
| large shard: list 1,000 | 68,000 | 47 MB | 8,400 | 0.5 MB |
| large shard: scrub 2 MB | 20,000 | 34 MB | 7,000 | 0.1 MB |

A `Put` used to copy and sort the recent entries of every table that it touched. They are now appended, and searched in
a line. Frames are encoded once, straight into the journal's frame. The last three rows loaded a whole index, which was
the one way in which a peer's memory grew with its weight. On Linux a read first asks for cached bytes alone
(`RWF_NOWAIT`), in a call that Go's scheduler need not hear of; [waking.md](waking.md) has the same for sockets.

Most of what is left is the kernel's. A script that made only the system calls took this much CPU for a batch, in three runs:

| µs | with 21 appends to data files | without |
| --- | --- | --- |
| **append to the journal, `fsync`** | **269, 277, 284** | 202, 234, 202 |
| overwrite a reused journal, `fdatasync` | 164, 165, 192 | 89, 72, 93 |

Putting the appends off, and reusing the journal, would together save 0.2 ms. That is 6 s of the 900 in which a small
machine is to take its 30,000 batches. Reads would have to look in two places, so the first was not
built; the second [came later](#laps). So did [a read of a bundle's prefix](#a-clients-read).

Rebuilding a lost index still holds one shard's entries, at 32 bytes each.

## Laps

In a profile of a thin backfill, writes were 8.4% of all processor time, mostly for fresh pages, and fsyncs 5.3%. On the test machines an
fsync after an append is also 8 to 10 operations of the disk. So the journal is now overwritten in laps of 16 MB or more, and synced with `fdatasync`.
In a later profile, with half as many peers, the two were 4.2% and 2.9%. [write-path.md](write-path.md#the-slowest-machine-sets-the-time) has the runs.

Replaying an old lap writes the same bytes to the same places, so long as data files have only grown. Whatever removes or rewrites one
empties the journal first. The first version left 16 MB on every peer after a load, so a quiet store now empties it too.

The format's number stayed at 2, and the transport's at 1 though an offer grew by 40 bytes, since nothing has been released. An older build must not
open the folder of a newer one that crashed: it could take the frames inside an old lap for writes.

## A client's read

A client wants the parts up to its transaction's, less the code that it has. `Get` read all 56 parts and 19 blobs into new memory.
`BenchmarkGet`, with a warm cache, three runs in turn on a machine under a load of 60:

| each on top of the last | µs | KB read | reads | garbage |
| --- | --- | --- | --- | --- |
| `b6ef0fa` | 139, 161, 164 | 219 | about 20 | 219 KB, in 44 pieces |
| `View`: pooled memory, and only the wanted parts' blobs | 56, 62, 67 | 182 | 10.7 | none |
| a checksum for each part, so only those are read | 49, 58, 60 | 112 | 11.7 | none |
| the client has the 256 common contracts | 34, 34, 40 | 94 | 5.8 | none |

The last row without the checksums took 41, 50 and 50. So the new format gains only about 10 µs on an ordinary block. Its larger worth is that a reader of one
megabyte of a 15 MB block costs the holder one megabyte, and that an offer's sizes come from the first 4 KB. What is left is one copy out of the kernel and one CRC.

The checksums run on from part to part, so any run is checked in one call. Only the journal's name took the new version: renaming a thousand data files would
have had a half-done state, and one name is enough to make an older program refuse the folder.

## Twenty gigabytes

    go test ./internal/store -run XX -bench LargeFolder -benchtime 1x -v -large.blocks 110000

The store has 256 shards and 6 million locators. Its files' pages are evicted before each row. The disk is a virtual one whose host may cache, and was busy, so trust the counts.
The right column is from the same folder, grown to 22.8 GB.

| | `5760499` | `8e9c84e` | by |
| --- | --- | --- | --- |
| KB written for a block of 180 KB, in a backfill | 716 | 463 | a backlog that grows with the store |
| fsyncs for it | 1.6 | 1.1 | that, and laps of up to 128 MiB |
| a start: s; MB from the device; reads | 1.0 to 1.1; 146; 27,000 | 0.55; 65; 16,000 | not reading the indexes, and 8 tables at once |
| heap, MB | 1.1 | 2.6 | the price of the backlog |
| a client's read: KB from the device; mean and p99, ms | 580 to 630; 1.3 to 1.5; 5 to 7 | 116; 0.8; 3 | no reading ahead |
| scrubbing 2 MB of locators: reads; CPU, ms | 3,535; 17 to 24 | 183; 6.5 | going by offset, not by id |

Indexes were rewritten whenever 16,384 entries had gathered in all, so their cost for each item grew with the store, to 350 KB a block. The larger backlog alone made a start
worse: 73,000 reads. Each frame found was looked up in the index, in case it replaced a damaged one. Now a stale index is written before its file grows, so a start need not look.

A spinning disk was not measured. A start there needs a few thousand seeks, and a cold read one or two for each contract that the client lacks. A pass of the scrub takes about a day.

## A wrong guess

The first version left 320 bytes in every item so that a short stub could be completed in place, through the
journal. The history then kept the epochs that short stubs need, so stubs never change. The field and the code
went before they were ever run, and data files became append-only.

## At 20 GB

    go test ./internal/storage/store -run XX -bench LargeFolder -benchtime 1x -v -large.blocks 120000

That makes 23 GB in 256 shards, and measures with a cold cache. On a busy AMD EPYC virtual machine with ext4:

| | |
| --- | --- |
| opening the store | 0.55 s, for 65 MB read |
| its heap | 2.6 MB |
| half a bundle and its code | 0.8 ms, and 3 ms at p99, for 116 KB read |
| scrubbing 2 MB, which a peer does every 8 s | 6.5 ms of CPU |
