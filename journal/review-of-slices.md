# A review of slices

A model that had not written [slices](slices.md) or [their feed](the-feed-for-slices.md) read both, and tried to have a block counted wrongly.

## Found

- [The tally passed a backfill that had not ended](bugs/tally-passes-unfinished-slices.md). That is fixed.
- **Holders that die between two slices' ends.** Each slice vouches for its items as of its own end, and a block is stored as of the last slice's. If every holder of an item dies in between, the tally still counts the block.
  No bridge can know that without hearing from the others.
- **Five liars' counts.** If all holders die, and five of the shard's 16 nearest peers claim whole copies, a bridge exits with 0. With a fifth lying, a fifth of all shards have five such peers. [Both have since been fixed](bugs/lost-in-a-load.md).

| cure for the liars | why not |
| --- | --- |
| count only the shard's signers | After a restart there are none, and the whole range would be read again. Signers can lie too |
| audit each claim | Five reads for each shard: 52 GB for a restarted bridge of 16 shard bits (computed) |
| audit each peer once | A liar that keeps its own shards passes about half the time |

`backfill/slices_count_dead_signers.py` kills a bundle's holders while three real slices run. A port with the same checks ran 10 times: 6 showed nothing, 2 gave no verdict, and 2 ended with 9 and 5 blocks on no live host.
In the one of those two that recorded it, a slice had exited before the deaths. No run that recorded all three still running lost a block.

**One slow source can hold up others' large bundles.** Those past a source's share of the read-ahead, about 750 KB, are read one at a time, to bound memory. So a source that drips one keeps the rest waiting.
That was found by reading, has no test, and is stated in the manual.

## The lab's count, by reading

It has no way to pass without the load. If a slice never ends, the merge writes no copies, and the verdict is broken. A bridge's word is held against the lab's own count of signers, for each bundle and for each shard's locators.
A backup that fails writes no end. But no request is judged before the last slice ends, so a run whose traffic began earlier must be read with its `load_s`.

## Peers' memory

`experiments/load -peers 20 -bridges 8 -blocks 800`, one run each, median and greatest peer, in MB:

| | program | peak | anonymous | the program's pages |
| --- | --- | --- | --- | --- |
| partners | 36 | 51.4, 57.0 | 30.7, 36.3 | 20.7, 21.0 |
| slices | 49 | 57.4, 59.6 | 31.8, 34.1 | 25.7, 26.0 |

The heap is the same. The program has grown, since it links Ethereum's rules, and 5 MB more of it is resident. `faults -mode short` reached 56, 56 and 59 MB, against its limit of 60, and `deaths` passed its one run.
A collector's target of 26 MiB, in place of 31, did not win the margin back. Side by side the greatest peers took 63.9 and 63.3 MB, and three runs of `faults` on a starved machine took 55, 58 and 67, which fails.
That one's peaks came in the first load. Unmapping the pages [frees nothing](peer-footprint.md).

## The changed tests

| test | verdict |
| --- | --- |
| those of partners, deputies, referees and parcels | Their subjects are gone. Dead, killed, lying and slow bridges and sources have tests in `slices_test.go` |
| the two `TestABackfillGoesPast…` | The same checks and times. A bridge with a last block now leaves those copies to repair, which has a test of its own |
| `TestEveryQuorumIsMadeBeforeTheLastCopies` | As strict. Its peers were excused from the core before, and now lie outside it |
| the thin line's 3 copies | As strict. Locators go straight to each holder, so 10 runs sent 2.23 to 2.39, and one more copy of the bundles would fail |
| the model's count of offers | Weaker: it cannot see a stocktake that offers too much. `TestTakingStockReadsNoBlockAndWaitsForNoSlowPeer` does, for a whole bridge |
| `TestProgressTellsAStalledLoad` | It has one measure where it had two, and a new case: all bundles stored is a stall until the slice ends |
| `TestAThousandRecordsFitIn64MiB` | The same limit, with a slice's blocks in place of a range's |

`TestTenTimesTheMachinesCostABridgeFewMoreOffers` had once reached 1.24, against 1.25. In 60 runs the offers were 485 and 445, each with a deviation of 11 or 12, and the worst ratio was 1.17. It is unchanged.

## Not cut

No dead code is left from partners. The next rules to go would be the wait for the inner core, whose test of crowds fails without it, and the census of a restarted whole bridge, whose progress has no counts.
