# A slice's last copies yield

**Decision.** While hosts are full, a slice holds back every copy beyond a quorum, for up to half as long again as its quorums took. [writing.md](../docs/protocol/writing.md#slow-peers) has the rule.

## What the last slices waited for

These are from the bridges' receipts on [500 machines](where-the-time-goes.md#the-loads-tail). Copies are items signed for, over the slice's items.

| slices | stored after, s | copies by then; in all | offers that its eight busiest peers each took from 80 to 380 s | the pace of their hosts |
| --- | --- | --- | --- | --- |
| the first tenth | 397 | 6.5; 9.5 | 77 | 1.19 |
| the middle tenth | 511 | 6.7; 8.8 | 65 | 1.13 |
| the last 3% | 763 | 7.8; 9.8 | 33 | 1.11 |

- **They waited for other slices' last copies.** Five copies store an item, but the typical slice had made 6.7 by then, and went straight on to the rest. That kept hosts full until about 620 s, and a full host gives each peer the same time.
  The last slices' peers took 2 to 10 offers in 80 s meanwhile, and 50 to 120 once their hosts had room.
- Those peers own more, and many serve two late slices. Even counting both, they took only about 60% of the usual offers for their hosts' pace. Why is not known. Upkeep that grows with a peer's shards would explain it.
- **Little is sent twice.** A slice is due 8.7 honest copies, and the typical one had receipts for 8.8, liars' included. The late ones had one more, for stand-ins and [blocks that were offered again](bugs/one-lost-ping-rereads-blocks.md).
  So of the gigabyte that a machine sent beyond its 3.05, the bridge's planning explains little. Upkeep at its calm rate would be 0.45 GB.
- A tenth's machines sent 9 to 10 MB/s from 30 s until their cores had room, whether of locators or of bundles. So a load's time follows the bytes that are sent before the last quorum.

## Options

    go test ./internal/bridge -v -run TheFleet -fleet workload/scenario.json -fleet-speeds ../../experiments/scale/speeds.txt

That runs the real planners on a tenth's identities, with hosts that sign for 8 MB/s times their speed. It has no network and no repair, and a source costs nothing. Without the rule it gives 348, 411 and 460 s, where a real tenth had 334, 395 and 455.
Each row is one run. The last slice moves by 20 s or more between rows that differ in nothing that matters.

| last copies | half stored, s | 90% | last | copies by then |
| --- | --- | --- | --- | --- |
| go when a peer has nothing else, as before | 348 | 411 | 460 | 6.0 |
| wait for their own slice* | 317 | 387 | 453 | 5.3 |
| wait for every slice, which no bridge can know* | 309 | 338 | 354 | 5.3 |
| have a window that opens while a full offer takes under 4 s* | 323 | 377 | 416 | 5.7 |
| under 3 s* | 316 | 366 | 455 | 5.6 |
| under 2 s, for as long again as the quorums took | 318 | 357 | 390 | 5.5 |
| one offer at a time whatever it takes, for a third as long again | 318 | 354 | 390 | 5.5 |
| **under 2 s, for half as long again, and none while the slice's own quorums are slow** | **311** | **350** | **389** | |

\* With an earlier form of the model's round trips, whose first row was 345, 406 and 473.

The last copies were done about 25 s later, in the median slice. On the identities of 500 machines the model goes from 338, 421 and 517 s to 301, 352 and 443.
On real processes, with 16 machines of 300 blocks on four shared cores, the last slice was stored after 154 s before and 128 s after, and the last bridge ended after 174 and 172 s. That is one run each, before the last row's final step.

- **A window, and not only a wait,** since on hosts with time to spare the wait would be pure loss. It counts offers across the slice: a probe of each host would itself be a seventh of the load.
- **A time limit,** since peers on slow lines look like full hosts for ever. No exact answer exists: bridges hear nothing from each other, and a host's peers are separate programs.
- **Each peer still gets a small write every 40 s.** [An earlier wait](load-redesign.md#the-tail-which-is-not-cut) stalled a tenth, because repair filled the gaps that it left standing. A peer leaves them to the bridge while writes keep coming.
- A bridge that is short of memory does not yield, so a load of days runs as before. Nor does a bridge with no slice.

## On a hundred machines

Two tenths ran side by side, with this and with that day's changes to packets, tables and the store. So they cannot say what this gained by itself, except by the tail's part.

| | before | the hard tenth | the usual one |
| --- | --- | --- | --- |
| half stored; 90%; last, s | 334; 395; 455 | 264; 291; 339 | 274; 300; 356 |
| from half to 90%, as a part of the half | 18% | 10% | 9% |
| half of the bridges ended; the last, s | 548; 808 | | 526; 602 |
| warnings that blocks are offered again | 15 | 0 | 0 |

The typical slice had still signed for 6.7 and 7.3 copies when it was stored, and the model expects 6.1 at that speed. Offers were quicker, which opens the window sooner, and has the inner core awaited more often.

**What stands in the way now is the inner core.** Six of the hard tenth's last eight slices were placed 22 to 38 s after every bundle had five signers. In the very last, five peers were still taking bundles then, and the others were idle.
That fits the wait for the core, though the receipts cannot tell it from spread bundles. Dropping that wait would let an unseen Sybil cluster store a block, so it stays.

## Tried, and not kept

[The patch](../experiments/load/tail-options.patch) has these, each behind a word in the variable `X`. Their runs had round trips of 0.75 to 1.5 s, so each has its own control.

| | half; 90%; last, s | control |
| --- | --- | --- |
| `crit`: a peer first takes the lots whose holders have most to do | 316; 352; 381 | 311; 350; 389 |
| `nospread`: no bundle goes to farther hosts | 309; 350; 422 | the same |
| `floor`: a slice with under 28 open offers gives its peers two each, whatever their windows | 349; 383; 410 | 326; 358; 380 |
| `floor,cap`: and one with over 22 gives no second | 359; 398; 427 | the same |
| `one`: one offer for each peer | 357; 412; 451 | 315; 353; 384 |
| `backups`: copies of a lot whose quorum is on offer yield too | 313; 347; 372 | the same |

`backups` saves a tenth of a copy. But those copies are what passes a holder that stalls, and the model has few such. Of the 5.55 copies that are now offered before a slice is stored, 5.07 are for quorums, 0.15 for the inner core, 0.16 for spread bundles and 0.11 backups.

With hosts of 12 MB/s, few peers fall behind, so the core is nearly always awaited, for 0.48 copies. These were tried there, against 230, 260 and 313 s:

| | half; 90%; last, s | why not |
| --- | --- | --- |
| no wait for the inner core | 210; 238; 303 | an unseen Sybil cluster could store a block |
| peers outside the core leave a lot whose core will make five | 227; 257; 312 | no gain. The cost is cores of more than five |
| bundles are spread after 3 minutes; 2; 1, in place of 6 | the last at 307; 299; 298 | 5 to 14 times as many are spread |
| `crit`; the same by the output of a lot's slower holders | the last at 291; 281 | at 10 MB/s they gave 330 and 315, against 315 |

[Having a peer take the lots of its core first](../experiments/load/core-first.patch) seemed the cure for that wait. On 500 machines' identities it gave 219, 259 and 317 s, against 216, 255 and 292.

**A shard's bundles in one batch.** A slice's wave has only one or two bundles of each shard, so peers [write nearly all twice](write-once.md). [This patch](../experiments/load/bundles-by-shard.patch) takes them from later waves too.
With `experiments/load`, 20 peers and two slices that had all their blocks in hand, peers wrote 5.2 GB in place of 6.9. They took 124 and 115 CPU-s, against 122 and 119. It saves a disk's wear, and no time that could be measured here, so it waits for a tenth of its own.

## The repair after a load

On 500 machines, peers repaired 161,000 items a machine between 600 and 1,060 s, against about 1,070,000 that they signed for. **Most of that is not holes at slow hosts:** the fastest 30% repaired 200,000 each, and the slowest 5% repaired 82,000.
That fits peers that have had their share and then fill the rest of their regions, which a backfill leaves to them. It was not traced item by item.
The bridge does leave holes on the slowest 15%, which had signed for 700,000 to 890,000 when their bridges gave up. That is about 3% of all copies, and those hosts were the limit, not the bridge.

## The check of an item

In a tenth, checks are 28% of the peers' time, or 13% of a core. They were left as they are.
A third of a check is the interpreter's inner loop, [which has had two passes](replay-speed.md), and no other function has over 6%. All that checking and taking an item allocates, outside the store, is about an eighth of a peer's garbage, which is under 1% of a core.
Bundles do not compress: Zstandard and S2 left 60 of them at 99.9% and 100.0% of their size.
