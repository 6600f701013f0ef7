# One answer to "is it stored?"

## The problem

A tester (a model) showed on real processes that bridges exited with 0 while locators were on no host, in three ways. Three checks each answered a part of the question:

| check | used by | its mistake |
| --- | --- | --- |
| a census, with a sample of 64 heads of the whole network | a whole bridge's rerun | [the sample missed a short range](bugs/rerun-samples-the-wrong-blocks.md) |
| a reconciliation with counts from this run's memory | a bridge's end | [after a restart it took the count for zero](bugs/restart-takes-unknown-for-zero.md) |
| a sum of locators over all shards | a restarted slice, and `tally` | [it compared sums of different ranges](bugs/sums-of-different-ranges.md), and [could not add ranges that overlap](bugs/tally-of-overlapping-ranges.md) |

After one round of offers, receipts also outweighed whatever the peers then said.

## The design

`auditor.shortfall` takes a *demand*, which is what some blocks call for in each shard, and returns what five hosts have not proved. A bridge exits with 0 only when that is empty, and `tally` says `stored` only then.
Every kind of item but locators follows from the blocks' numbers. Locators are counted for each shard, in a ledger.

| where the counts come from | cost at 2 million blocks | verdict |
| --- | --- | --- |
| the greatest claim of any peer, as before | none | a total loss looks like nothing to lose |
| the source, on every rerun | as many reads as the load: 300 GB for a whole bridge. `tally` has no source | kept for blocks with no ledger |
| the bundles' heads, from the peers, every time | 2 million reads, on top of 327,000 audits (computed) | kept for `tally`, where no ledger fits |
| a count for each block and shard | as large as a list of the locators | no |
| a count for each run of 2,048 blocks and shard | 64 million counts in all (computed), and a range still cuts runs | no |
| **a count for each shard, of all the blocks that a run has read** | about 200 bytes for one slice of 1,000, and 130 to 260 KB in base64 for a whole bridge with 16 shard bits (computed) | chosen |

The ledger is in `progress.json`, since `tally` takes copies of that file alone. A bridge reuses the ledgers that lie within its range, and never subtracts: a source could have left out what another then gives.
`tally` may subtract, since heads are verified, and its total must equal what the bundles call for. If it does not, `tally` counts all heads.

**No receipt outweighs a count.** A shard that is short twice has signers that do not prove it. Their receipts then count last, as those of peers that turn clients away do, so further hosts get the shard.
The pause between rounds doubles up to 5 minutes. It is the only new timer: nothing tells when peers that give no counts will give them, and each round may read the whole range.

**The index and the last epoch.** `tally` asks for the pages of every block that any slice has indexed. A range that ends inside a closed epoch calls for that epoch's item.
Blocks that a peer says it cannot prove do not count, as in `status`. That is one more small call to each peer.

## What it costs

One real slice of 1,000, over 2 million blocks, among modelled peers (`TestTheModel` with `-model 1000`), in simulated seconds. The versions took turns, with seeds 1 to 3:

| | before | after |
| --- | --- | --- |
| all bundles stored | 492, 380, 604 | 474, 349, 394 |
| the bridge's end | 829, 629, 1,052 | 899, 599, 644 |
| calls | 8,159, 7,144, 9,681 | 8,353, 7,225, 6,604 |
| reads of sources | 12,792, 12,782, 12,783 | 12,785, 12,787, 12,801 |

Runs differ by more than the versions do. No tenth has run with it, and no tally at that size.

On real processes, a whole bridge loaded 1,000 small blocks onto 8 peers, with 16 shard bits, in 6.0, 5.7 and 5.4 s before, and 5.7, 5.1 and 5.7 s after. A rerun took 6.6, 6.3 and 6.6 s, and then 6.9, 5.7 and 6.3 s. Its progress file grew from 167 bytes to 16 KB.

- A bridge no longer ends while fewer than five hosts will prove a shard, whatever they have signed. It says `no_peers`. Three tests had expected it to end then, and were replaced.
- A folder of an earlier release has no ledger. Its first rerun reads the range again, and a tally of such folders reads every head.
- A rerun and a tally hear every peer's claims, so a silent peer adds up to 20 s for each 256 that are silent.
- A slice whose source has left locators out still cannot know that. `tally` does.

## The seeded test

`TestWhateverPassesBlocksIsBorneOutByTheDisks` runs bridges and slices on random ranges, folders and sources, kills them, and has holders die or lose their disks. After each exit with 0 and each tally it reads the live peers' disks.
Its first form killed at most seven holders of eight or nine, and so failed only 1 seed of 12 on the earlier release. It now fails 6 seeds of 36 there, and passes 60 of 60 here. `SEEDS` sets their number. A seed fixes the operator's choices, and not the order of goroutines.
