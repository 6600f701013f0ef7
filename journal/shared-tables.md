# Small shards share files

**Decision.** Once a store has over 512 small tables of a kind, neighbouring shards share one, and a shared table is split when it grows heavy. A table is now one file.
A 20 GB peer in a small network starts in 0.6 s where it took 44, and rests at 0.5% of a core where it took 15.

## The problem

A public network has 16 shard bits from its first day, so each of its first peers has most of 65,536 shards. A file or two and an index for each made 111,628 files at 2 GB, and 256,250 at 20.
A start opened them all, the check of the folder listed them every 10 s, and in a load nearly every locator opened a file and cost an fsync.

Each earlier fix made one of those cheaper: [a packed catalog](bugs/many-shards.md), [unsynced indexes](bugs/an-index-for-every-few-items.md), [sums for pages of tables](bugs/summary-walks-every-table.md), and a digest of the folder.
The last was an index that remembers its latest summary, since summaries were 6% of the peers' time in a load. That one stays, with an answer for each group.

## Options

| option | why not |
| --- | --- |
| save the catalog, and check the folder in turns (`experiments/largepeer/catalog.patch`, on `f1cfa296`) | It was drafted and never run. A start still lists every file, a load gains nothing, and it adds a kind of file |
| one log for all shards, with compaction | a drop on a full disk would free nothing, as [store.md](store.md) found |
| files follow repair's groups | that grain depends on the table of peers, which is empty at each start. The store would merge a full-size peer's shards |
| every table begins wide, and is split by size | a peer of a large network would copy about all that it loads |
| share only the files of locators | 65,536 files of bundles would stay, and so would the packed catalog |
| **begin with one shard, merge when there are too many, and split by size** | a peer with a few hundred shards never moves anything |

The others were ruled out by this reasoning, and not by runs.

A crash in a move leaves an item in two tables, and so does an old file that is put back. My first plan hid the narrower table, but a retirement could then have passed over its items.
So tables may overlap, and a review lists each item once. That made needless the offsets that ran through several files of one table, which were about 190 lines.

## Results

`experiments/largepeer` has the commands. Eight real peers on four threads of a busy AMD EPYC machine each hold the whole chain, on ext4. Each column is one run.
The first peer starts with no data cached, though the inodes are. The rest is timed from a minute after the last start, with the scrub running.

| | 2 GB, `ba63e99` | 2 GB | 20 GB, `ba63e99` | 20 GB |
| --- | --- | --- | --- | --- |
| files | 111,628 | 1,065 | 256,250 | 1,330 |
| a cold start, s | 16.1 | 0.49 | 43.6 | 0.58 |
| a warm start, s | 6.4 to 6.9 | 0.16 to 0.19 | 13.8 to 16.4 | 0.20 to 0.24 |
| at rest, % of a core | 6.8 to 8.8 | 0.40 to 0.48 | 13.0 to 16.0 | 0.42 to 0.55 |
| peak memory, MB | 48 to 49 | 44 to 47 | 52 to 55 | 45 to 47 |

After a crash with 119 MB in the journal, the 2 GB peer started in 2.2 s. That start still syncs every data file, since a damaged frame may have named any.

With 12 peers and the last 12,000 empty blocks of 4.3 million, a folder went from 113 MB at `1290f329` to 14, and a peer's rest from 7.6% of a core to 1.3.

The table below has the peers' CPU-ms for each MB, from `experiments/load -peers 20 -bridges 8 -peer-flags=--no-mirrors`, in turns.

| | `ba63e99` | now | ratio of medians |
| --- | --- | --- | --- |
| a load with 16 shard bits: 500 blocks, on tmpfs | 75.5, 73.8, 65.9 | 27.9, 28.0, 25.9 | 0.38 |
| a load with a full-size peer's shards: 1,000 blocks | 25.4, 25.0, 22.1 | 25.3, 24.5, 26.0 | **1.01** |
| its repair, after `-kill 7` | 36.6, 34.9, 40.6 | 29.2, 30.4, 31.9 | **0.83** |

**The target of 0.75 is missed in the last two.** The new program also repairs 610 MB where the old one repaired 400, which spreads its fixed costs.
In a profile of a load, replay was 34% of the peers' time, allocation and collection 17, the store with the kernel under it 14, and the transport 14. So no change to the store can reach it.

These were made together, and only their shares of the profile before them are known:

| change | the cost that it cuts was |
| --- | --- |
| repair shares the cache of unpacked code that writes have | part of 4.4% |
| a pull lists about as many locators as fit in its reply, not ten times as many, and reads into pooled memory | part of 4.9% |
| pulled bundles use their memory again | 14% of all allocation |
| indexes are written in bursts, and the folder is not synced for each | about 2% |

## What it costs

- **An old folder of many files takes more memory until it is merged.** At 2 GB a real peer took 12 s to start, 60 s in all, and 104 MB. At 20 GB the store alone had a heap of 95 MB, and took about 7 minutes.
  It was killed on the way, and ended with the same digests. Merging before the start would bound the memory, but would keep the peer away for as long.
- Up to a 64th of the capacity is kept free, and a drop from a shared file copies the rest of it. On a device that others have filled to its last block, only whole files can be dropped.
- A doubt holds back the drop of every shard that shares its file. A retirement drops nothing, and is as it was.
- **The store did not get shorter,** though it was meant to lose 1,000 lines. It had 5,886, and has 5,953. The packed catalog, the running tally, the folder's digest and the segments went, and sharing took their place.
  Every other mechanism that I weighed, from the salvage to the bundles that are set aside, keeps a documented promise.

## What went wrong

Three faults in the first version could lose data or keep a peer from starting. The test that crashes at every write of a move passed with all three.

| fault | found by | test |
| --- | --- | --- |
| a move chose its sources twice, so a file could be removed without being copied | reading it again | `TestFilesThatComeAndGoAmidRewritesLoseNothing` |
| a second copy was deleted though nothing had read the first, which was damaged. I had seen that, and judged it negligible | an outside check (a model) | `TestASecondCopyOutlivesAHarmedFirst` |
| after that fix, two damaged files could each have the other listed afresh, without end | the same check | `TestTwoDamagedFilesMayCopyEachOther` |
