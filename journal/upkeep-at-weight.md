# Upkeep and repair at 1.4 GB a peer, with mirrors

**Finding.** Repair meets its target on real machines, and upkeep probably does. The run could not show that directly, since the first fill of mirrors outlasted it. Memory missed its limit.
The program was `b654aa3`, from before [three later changes](partitions-and-floods.md#with-mirrors-on) to mirrors and ranks, and from before the redesign of repair in a backfill.

The seed, 8403, was the first from 8401 with at least the 7.65 deaths that 15% an hour gives. It has 9, of which the first comes after 447 s and two in the last 40 s.

## The run

`34-upkeep` had 102 peers on 34 machines, with 76,500 blocks: 1.4 GB a peer, before mirrors. Nine hosts left and nine joined in 30 minutes of traffic.
`experiments/scale/upkeep 8403 workload` writes it. It needs 20 GB of disk a machine.

| | must | measured |
| --- | --- | --- |
| answers checked; wrong; stored transactions refused | | 35,553; 0; 0 |
| blocks lost; fewest honest copies | | 0; 7 |
| from a death to 8 copies, median and longest of 172 | 5 min | 52 s, 136 s |
| sent to other peers, Mbit/s a peer | 1.25 | **1.75**, since the first fill of mirrors went on throughout |
| the same without that fill, [estimated](#the-first-fill) | 1.25 | 0.8 to 1.0 |
| warm p50 / p99, with two to four fifths of the mirrors filled | | 121 / 489 ms |
| a peer's peak memory, median and most | 60 MB | 58 MB, **67 MB**, before [a change to the collector](load-roofline.md#what-each-change-gains-by-itself) that saves 10 MB on one machine |

A peer that is alone at its site mirrors most shards, and needs over an hour to fill them at this weight.

## The first fill

The plan was to wait for mirrors, which takes 5 minutes at the lab's usual weight. Here a shard is 28 MB, and 102 peers leave few at each site, so one peer was named for 419 of the 512 shards
and five others for over 100. A peer fills one mirror at a time, at 1 to 4 MB/s over these round trips. That is over an hour, and the machines could not be had so long.
The traffic began 8 minutes after the load, with three fifths of the mirrors still to fill. A sixth were left at the end.

So the fill had to be told from upkeep afterwards, by the size of each peer's folder (`disks.csv`, beside the report). Sixteen peers were growing before any had died. In kbit/s a peer:

| seconds | sent | growth of those 16, net and gross | of the other first peers, gross | of newcomers, gross |
| --- | --- | --- | --- | --- |
| 0 to 420, with no death | 1,717 | 1,668, 1,797 | 0 | 0 |
| 420 to 2,100, with all 9 | 1,803 | 843, 908 | 587 | 550 |

The first row shows that a byte on disk is about a byte sent. Scaled to 7.65 deaths in 30 minutes:

- What was sent, less the net growth of the 16, is **0.77 Mbit/s**. That is too low, since it takes their part in repair for fill.
- The others' gross growth is 0.90. With a like share for the 16, and for pings and audits, it is **about 1.0**. Gross growth counts some bytes twice, in the journal.

Both leave out what a newcomer copies when its two hours of probation end, which the planners' simulation has: 0.89 Mbit/s of items alone, and 0.88 at shape 0.5, in 5 hours each. Without mirrors it gives 0.54 to 0.62.
So 1.25 is probably met, and the aim of 0.9 is not shown. To measure it, allow 90 minutes for mirrors and three hours of traffic.

## What else it showed

- **Clients are sent to mirrors that are still empty.** The slowest 1% spent 217 ms finding a holder, and p99 was 489 ms, where the first release had 499 on a network of this size. The median was 121 against 200.
- **Peak memory was 58 MB in the median and 67 at most,** against 45 and 50 in the first release, and a limit of 60. Most peers had no mirrors, so it probably comes from the load. It [did, and has been cut](load-roofline.md#what-each-change-gains-by-itself).
- The fewest honest copies were 7, 332 s after the last death, though no watched block was short. The count leaves out liars, and `misroute` peers keep sound copies and pass audits. That is a guess.
