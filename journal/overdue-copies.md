# Nothing is left to a bridge for good

**Decision.** In a load, two holders sync once they have not been alike for 7 minutes, or once the same gap has stood for 2 on a calm machine. A shard with under eight owners for that long has a loss.
This gives back the third release's promise of 8 copies within 10 minutes in a backfill. [The protocol](../docs/protocol/repair.md#while-bridges-write) has the rules.

A holder cannot tell a forgotten item from a late one, so the only sure rule is a deadline. A sync lists contents, and so covers locators, pages and tiles.
What [once stalled a load](backfill-and-repair.md) was rescues at full rank, with their nudges, polls and audits. An overdue sync has none of those: it ranks as for a plentiful shard, and a busy peer runs one at a time.

**Cost.** `TestRepairDoesLittleOfALongOverloadedBackfill` has 100 busy peers in a load of 26 minutes, whose bridges make the copies past the fifth three minutes late.

| two seeds | before | after |
| --- | --- | --- |
| bytes that repair pulled, of those that bridges were to write | none | 31% |
| plans | 59,200 | 59,800 to 61,000 |
| polls | 35,400 to 36,900 | 35,100 to 36,100 |
| audits | 1,750 | 1,730 |

Those bytes come by repair instead of from a bridge. A busy load of under 7 minutes pays nothing. A calm peer polls twice as often in a load.

**Not measured.** That simulation has no processors. [The model of 1,000 machines](load-redesign.md) has, but it leaves repair out, so it cannot show this cost. No large load has run on real machines since.

| not built | why |
| --- | --- |
| positions from filling peers | they cover only bundles, and cost a read of each changed table at each summary |
| counts, compared with those of some minutes ago | new items hide a small gap |
| only the gap that stands still | where the bridge always lags, none does |
