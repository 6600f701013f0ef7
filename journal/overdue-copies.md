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

That simulation has no processors. `TestALoadThatOutlastsRepairsTimeout`, in `internal/bridge`, has 4 real bridges and 14 real peers whose processors are full throughout.
**A load of 13 minutes takes 1.4 to 1.9 times as long, and does not collapse.** Each figure is one run, for `-long 1` and `-long 2`.

| | all is stored, minutes | the bridges end |
| --- | --- | --- |
| the fourth release | 13.3; 13.3 | 18.6; 19.7 |
| with the deadline switched off | 12.1; 13.5 | 17.3; 19.4 |
| with it, and peers patched to know that they are busy | 18.6; 23.2 | 25.9; 30.5 |
| with it, and peers that take themselves for calm | about 24; 25.6 | stopped at 30; 31.5 |

A simulated processor makes no packet late, hence the patch. In the first runs of the last two rows, repair made a sixth and over a third of all copies. It does not make quorums first, as bridges do.

**On 1,000 machines.** No model shows this directly. [That one](load-redesign.md) has one real bridge, and its peers only answer that bridge. Repair is between peers, and 14 real ones already take a minute to simulate.
It can be charged for repair. With `-model-speed 0.76`, the 31% above are all taken as further work:

| `TestTheModel -model 1000`, one run each | an owner has stored all | it ends |
| --- | --- | --- |
| no repair | 463 s | 1,242 s |
| charged for it | 585 s | 1,392 s |

That has no feedback from late copies to more repair, so it cannot rule a collapse out. No large load has run on real machines since.

| not built | why |
| --- | --- |
| positions from filling peers | they cover only bundles, and cost a read of each changed table at each summary |
| counts, compared with those of some minutes ago | new items hide a small gap |
| only the gap that stands still | where the bridge always lags, none does |
