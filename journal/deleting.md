# The store deletes by one rule

## The problem

Nine forms of damage to a last copy lost confirmed blocks for good, although a good copy of the file came back later. A model found them by harming one file of 8 blocks in each way, and then dropping other shards or retiring.
All had one cause: the store deleted when it saw no reason not to, and a failure to see counted as no reason. The sweep freed code that no bundle *in sight* named.
The roll that guarded the sweep guessed from the bytes whether a bundle could come back, took a bad roll for an empty one, and gave up by the clock. Fifteen earlier bugs had each refined one of those guesses.

## What was built

| change | what it ends by itself |
| --- | --- |
| code is never collected. The pool takes a sixteenth of the capacity, and the rest goes with its shard | every loss through a drop of *other* shards |
| a bundle leaves the manifest only with its shard | retiring over zeros, other damage, or a file that is away for 31 days |
| the manifest has two files, written in place and grown ahead of need | the torn roll on a full disk, and one bad byte |
| it is saved before the journal forgets a write, and a replay adds to it | the 10 s by which the roll lagged receipts |
| a new folder gets an empty one, and its loss is recorded in the next | a missing roll as "give up" |
| a data file has a random generation, and only one that is as the store left it takes frames | overwriting a file that arrives, and losing new blocks when a good copy replaces a damaged file |

## Options

**Other files of a shard: salvage or segments.** Copying a returned file into the current one and removing it would have reused the salvage. But the store cannot know that a copy has ended, so it would remove half a file under `mv`,
and a full peer has no room to copy. So a table's offsets run through several files, and one index covers them. That also replaced the padding past a bad last sector.

**The manifest: replaced, logged, or in place.** Replacing needs room, and so does a log. The journal cannot be emptied before the manifest is saved, and no shard can be dropped before that, so a full disk could not have freed anything.
Two copies in place need no room, and no sequence number: a start takes the union of all that are sound, since a drop leaves the manifest before it removes a file.

**The pool's share.** A fiftieth was proposed. A peer of 1,352 MB had 2.3 MB of code, and a chain with fifty times as much had 113 MB. An unused share costs nothing, and past it a contract is stored once for each shard, so it is a sixteenth. No other share was measured.

**Locators in the manifest.** Naming them would take as much room as their indexes. They can be rebuilt from bundles, so the manifest has only their files.

## What it costs

- A bad sector in a file of locators that has no index holds back its shard for good, where an hour used to end that. So does the loss of both manifests, for all shards.
- `Store.Blob` has no shard to go by. Once the pool is full, a miss searches each shard's code.
- The first start needs room for the manifest. On a device that is full to its last blocks, an upgraded peer serves, but drops nothing until some is freed.
- Two more fsyncs for each lap of the journal and each drop.
- The store was expected to get clearly shorter, and did not. The sweep, the roll and the guesses were 730 lines. The manifest, the segments and the shards' own code are more than that.
- With 32,580 files in 16 shard bits, on a busy machine, in two runs: a start takes 3.4 to 3.5 s of CPU, from 2.8 to 2.9, and the heap 4.0 MB, from 3.2. A load takes the same.
  The check of the folder every 10 s first went from 224 ms to 377. It now compares one digest of names and sizes while nothing changes, and took 136 against 243.

## Not done

Files still follow the number of shards. A file for a group of shards would need a table id with a grain, for which the manifest's and the journal's kind byte has four bits to spare, and an index in order of shard.
A journal that is itself removed after a power loss goes unnoticed.
