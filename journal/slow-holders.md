# A last copy on a slow holder

**Decision.** What only failing or slow peers have is copied by a transfer with other rules: no deadline while bytes come, slots of its own, and one new holder at a time.
Those rules were [replaced](repair-planner.md); audits are unchanged, so such a peer's copy still does not count.

All figures are simulated, on the `wan` model.

## The problem

From a lone holder with an upload limit of 150 kbit/s, nothing was copied in 20 minutes. The flag allows 100. At 300, a shard of 2 MB took 11 minutes.
The guess was that it fails audits. It does, but failing peers were already allowed as sources. The code had four faults, each enough to lose data:

- **Nobody took the shard.** Its size came from sound claims alone, and a shard of size zero is never taken.
- **A part passed for the whole.** Once a newcomer had one item, that was the median sound claim, and the failing holder was no longer a source.
- **Deadlines asked for 32 KiB/s,** and an attempt lasted two minutes. A holder of small bundles passed its audits, and still could never send a large one.
- **Everyone pulled at once,** and a holder books its line for a whole reply even if the asker gives up.

## Options

| option | |
| --- | --- |
| raise the lowest limit | not built: the largest item would need 1 Mbit/s, and a line can be slow without any setting |
| slower audits | not built: clients cannot use such a copy, and drippers would count |
| a salvage in place of the shard's sync, stopped when a sound source has something new | a pull of 77 s was thrown away once in 39 minutes; an item of 15 MB needs about as long. A growing tip would stop it all the time |
| turns of 2 minutes, whatever the item | later holders joined in a long item, and shared the line: 1.5 MB took 484 s |
| slowness learned only from pulls that run out of time | each newcomer wasted a pull on it. One bundle of 2 MB took from 4.5 to over 20 minutes |
| **a salvage beside syncs; turns by size; a limited peer says that it is slow** | that bundle took 4 to 5.5 minutes in 10 runs |

Where every peer is limited to 800 kbit/s, all repair is salvage. Three deaths among 24 were mended in 45 s before, and in 50 s now. It was 160 s while turns went by the sources that were free,
and not by all.

A peer that falsely says that it is slow is only asked less.

## Results

    go test ./internal/repair -run 'RescuedFromA|SlowRescue|SlowHolders|Salvage|AllSlow' -v

24 peers, seed 71, 30 runs each. Minutes until 8 new holders have the shard, or 7 where the survivor may pass audits. At 100 kbit/s, sending 2 MB once takes 3.2 minutes.

| the survivor | its shard | median | worst |
| --- | --- | --- | --- |
| 150 kbit/s | 2 MB | 4 | 18 |
| 100 kbit/s, not yet audited | 2 MB | 7 | 8 |
| 100 kbit/s both ways, and one transfer at a time | 2 MB | 5 | 15 |
| 100 kbit/s | one bundle of 2 MB | 5 | 26 |
| 100 kbit/s, passing audits | 0.8 MB, nearly all in one of 40 bundles | 3 | 3 |
| 100 kbit/s, beside a staller | 2 MB | 7 | 16 |
| 100 kbit/s, beside a dripper | 2 MB | 7 | 15 |
| 100 kbit/s, while new blocks come | 2 MB | 5 | 8 |
| two at 100 kbit/s, with different items | 2.4 MB | 9 | 14 |
| no limit, on a line of 150 kbit/s | 1 MB | 6 | 10 |
| the same, passing audits | 0.8 MB | 4 | 7 |

The tests allow an hour. The runs of 15 minutes and over were not traced; 30 runs just before had none, except beside a dripper and with two survivors.
When a sound holder returned in the middle of a salvage, all had the shard within 48 s.

Once each: a bundle of 15 MB came from 100 kbit/s in 54 minutes, of which its bytes need 24. A shard of 18 MB took under 39, with an earlier form of the turns.
Much of the rest is probably audits, which go on, and share the line.

## What is left

- A salvage that loses its call starts the item again. There is no resuming within one.
- A holder does not forget a reply that was given up. On a line of 100 kbit/s it then refuses pulls for up to 90 s for each MB of it.
- While a slow holder passes audits, newcomers that wait on it lose their places, and farther peers are recruited for nothing.
- The search for losses ignores failing peers' claims, so it may report blocks as lost while they are being salvaged.
- The lab's dripper cannot send a lost piece again, so a long item seldom comes from it. The tests use a thin line instead.

## A survivor at 10 Mbit/s

    cd experiments && go run ./repairtime -lone -seed 2

The last holder of 130 MB needed about 167 s for 5 copies. Newcomers do not each pull everything from it: of 897 MB pulled for its 64 shards, it sent 165.
Its line was full for 153 s, at about 1.1 MB/s. The 35 MB too many went mostly to peers that knew of a second source, while the survivor still took itself for the last.
Now a peer that has a choice does not ask the last holder of another shard.

| seconds until the last lone shard has 5 copies | before | after |
| --- | --- | --- |
| seed 2, which was traced: 130 MB | 164, 170, 196 | 142, 144, 147 |
| seed 3: 32 MB | 51, 56 | 52, 60 |
| seed 1: 8 MB | 37 | 46 |

Of the 145 s, about 120 are the line's. The lighter cases gain nothing.

## Tricklers that stayed untried

`sim.TestTricklersDoNotHoldUpASlowLastHolder` passed on its 4 seeds, and missed its limit on 19 of 80. In those the honest holder's line stood idle for minutes.
A source was marked as slow only when a sync of it *became* a salvage. One that had already failed audits was salvaged from the start, and so stayed untried however often it was stopped.
Such tricklers then took turns for ever, ahead of an honest holder that had once said "busy". Now any salvage that has run for 5 s marks its source.

| each on top of the last | seeds that miss the limit |
| --- | --- |
| before | 19 of 80 |
| a salvage marks its source | 1 of 80; 12 of 160 |
| the model stops sending to a puller that has closed its call, as the transport does. It had kept the line for up to 41 s | 6 of 160 |
| a pull is ranked again if its shard turns out scarce while it is sent; **not kept** | 5 of 160 |

In the earlier misses that were traced, a peer that had passed audits asked for the batch that had just gone to one that had not. The holder sends it again on purpose, since the first may never pass it on, and that takes 41 s at 100 kbit/s.
Real salvages ask for their batches in random order, so they meet this less often than the model does. The test now has 16 seeds.
