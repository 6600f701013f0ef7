# Writing a bundle once

**Decision.** A batch's bundles skip the journal only if they add 512 KiB to one file, as in repair or with a large block. A bridge's ordinary bundle is still written twice.
The threshold is now 256 KiB, and [a backfill's bundles come by shard](load-roofline.md#what-small-machines-showed), so most pass it.

## The guess

In a backfill a machine writes 7.3 GB to store 3.0, because all of it goes through the journal. Writing bundles once should have saved processor time as well as bytes.

## The design

The body goes to its data file with zeros for a head, and is synced. The journal then carries the 46 bytes of the head, with the batch's code and locators.
No scan takes a headless body for a frame. So a batch still survives whole or not at all, and recovery has nothing new to learn.

The other way is to write whole frames, and check the ends of files at a start. That means reading back, which proves nothing [after a failed fsync](disk-faults.md).

One trap: a refused batch may be in the journal all the same. If its bodies were cut off first, a crash would replay heads onto nothing. So they lose their heads first, and are cut once the journal is empty.

## Both, measured

    go test ./internal/store -run XX -bench Put -benchtime 1000x -cpu 1

The two differ only in `minDirect`; `77445d4` has it at 64 KiB. There are 32 shards. The machine was an AMD EPYC virtual one with ext4, under a load of 15 to 60, so the counts are exact and the times are rough. The runs alternated.

| a batch of | | KB written | fsyncs | CPU, ms |
| --- | --- | --- | --- | --- |
| one bundle of 150 KB | twice | 318 | 1.43 | median 1.9 (1.2 to 2.4; 7 runs) |
| | once | 163 | 2.05 | 2.6 (1.4 to 2.8) |
| the same, 4,000 times | twice | 314 | 1.28 | 1.8, 1.4, 2.1, 1.1 |
| | once | 158 | 2.01 | 2.9, 2.7, 2.1, 1.6 |
| six bundles in six shards, 240 locators | twice | 2,168 | 7.4 | 13.7, 16.1 |
| | once | 1,253 | 9.1 | 18.3, 11.6 |
| six bundles of one shard | twice | 1,872 | 1.72 | 4.8 (3.4 to 6.0; 7 runs) |
| | once | 955 | 2.11 | 5.1 (3.4 to 7.4) |

The guess was wrong for a lone bundle. An fsync after an append makes the file system commit its own log, and costs more than copying 150 KB into pages that the journal already has.
The two are level at 900 KB. A load is bound by processors, and 7.3 GB in ten minutes is only 12 MB/s, so the threshold sits near the level point.
On a disk that is bound by bytes, such as an SD card, a lower one should win. None was measured.

Allocations for a batch fell by other changes: from 65 to 30 for a bundle, and from 304 to 108 for six of one shard.
