# Slices replace partners

A bridge takes a slice of the key space, reads it from whichever nodes have the blocks, and hears from no other bridge. [writing.md](../docs/protocol/writing.md#slices) has the rules.

## The problem

In the large test each machine builds 2,000 blocks, which belong on all 20,000 peers. Partner bridges handed each other parcels, so that each made large offers to few peers.
None trusted another, so an owner had a deputy, and a passed-over peer a referee. A block was stored only once every owner of its 57 items had answered, and so a load ended with the slowest bridge.
Four rounds of rules did not cure that ([thousand-bridges](thousand-bridges.md), [load-redesign](load-redesign.md), [quorums-first](quorums-first.md), [referees](referees.md)).
Half of the test loaded in 1,217 s and in about 1,755, and was once stopped at 75%. Partners also could not ping their signers, and counted dead ones.

## Options

For one machine of 1,000. Processor time is measured with `experiments/load`. The rest is from the model in `internal/bridge`, and the last four rows leave locators out, so they are too hopeful.

| design | CPU-s, bridge and peers | offers; peers | calls | all stored, s |
| --- | --- | --- | --- | --- |
| partners | 153 to 178 | 2,100; 28 | 22,400 | 463 to 592 |
| own range, straight to the peers | 190 | 24,200; 18,100 | 119,000 | 1,186 |
| the same, with one spot check for each bundle | 145 | 19,200; 17,300 | 53,000 | 966 |
| runs of 32 blocks in one shard | | 3,650; 830 | 13,000 | 451 |
| slices | 106 | 1,500; 32 | 4,000, and 4,000 reads | 242 to 405 |

Straight offers nearly always meet a stranger, whose check takes three dialers. Runs in a shard need a new format, and put the newest blocks on eight peers. Slices move the shuffle to the read, where nobody need be trusted: every item proves itself.

## The design's choices

- **Neighbouring shards.** Slice `I` has the shards `s` with `floor(s N / shards) = I`. Its locators are then one interval of names, and it has about 30 peers. With 65,536 shards and 1,000 slices, no two differ by over 1.6%.
- **Runs.** Blocks were the unit of progress and of the roll call. A slice of a thousand has one bundle and 56 locators in each 1,000 blocks, so a run of that length is the same unit. With one slice a run is a block, and the code is the same.
- **Left-out locators.** A slice cannot know its locators without reading every bundle's head. Counts are additive, so they are compared afterwards. The price is that a short run does not say which slice was cheated.
- **Comparing runs.** Slices cut their runs where sources end and where they were restarted. The tally compares between the edges that all share. Runs are joined up to multiples of 2,048, which keeps a file for 2 million blocks near 30 KB. The newest stay apart, or followers would never share an edge.
- **Sources take turns.** Choosing a source for each run needs all their ranges first, and a dead one then holds a reader. So each source in its turn takes what it has from the backlog, and a failed run goes back. The order is random for each bridge.
- **Calls run ahead.** A first packet takes up to 8 s, and no memory. With 32 sources called at once, 1,000 modelled machines of 400 blocks stored in 210 s. With 128 called and 32 read, four runs took 162 to 201.
- **Epochs are not kept.** The log saved each epoch that a bridge read. A slice reads all 3,906 for a few locators each, so it keeps 64 in memory.
- **The end.** A slow peer's last copies kept a modelled bridge for 30 to 42 minutes. It now waits 110 s, and takes stock.

## What was measured

With locators, in the model at its own costs, which are those of a full one-core machine:

| machines | offers; peers | reads | copies sent | half, all bundles stored, s |
| --- | --- | --- | --- | --- |
| 100 | 1,811; 34 | 4,224 | 2.8 | 404, 466 |
| 1,000 | 2,352; 32 | 24,530 | 3.6 | 451, 551 |

Most bundles count late, since a peer takes what lacks a quorum before what only awaits its core. The model's peers cannot list their items, so its stocktake offers too much again, and its end says little.

Real processes on four shared cores, with `experiments/load -peers 20 -bridges 8 -blocks 1200` and no mirrors, alternately. The machine was busier in the first pair.

| | ended, s | bridges' CPU-s | peers' CPU-s | node's CPU-s |
| --- | --- | --- | --- | --- |
| slices | 29.6, 22.8 | 9.9, 7.0 | 68.0, 53.4 | 12.9, 10.1 |
| partners | 55.1, 26.7 | 20.4, 15.1 | 111.0, 64.9 | 10.9, 9.9 |

Peers' peak memory was higher under slices: at most 62 and 65 MB, against 57 and 60. The cause seems to be [the larger program](review-of-slices.md#peers-memory).
The drill `deaths` stored its backfill 42 and 43 s after the last deaths, against 105 with partners. In the first of those runs three peers passed its limit of 60 MB, by up to 0.6.

The bridge fell from 8,146 lines to 6,400, and the write protocol lost 510. The aim was 5,000. What is left is placing among liars, slow lines and outages, and finding losses, which slices need as much.
A follower could take stock in place of its census, and save about 290 lines. But counts are not audited, and it would no longer mend the index of blocks before its first.

## Dropped with partners

- *Last copies yield* to other bridges' first copies. A slice cannot know whether others still wait, and each pause now moves copies to repair.
- *A peer that has once been late is not awaited in the core.* It stored the last bundle at 228 and 207 s, against 250 and 221 (100 machines, 1,000 blocks, two seeds). That is 6 to 9%, and the work is the same. It weakens the guard against an unseen crowd, so it stays out.
- *Locators before all bundles.* I expected smoother progress. Half the bundles were stored at 239 and 225 s, and all at 262 and 249, against 221 and 214, and 250 and 221.

## Mistakes

- The first version passed an epoch's number where a block's was wanted, so blocks past 511 got epoch 0's headers. Tests with short chains passed. The model, whose verifier passes anything, showed it as a collapse on a thin uplink, and I blamed the uplink.
- The index was first read in order from any source. One dead source then held up every page behind its own.
