# An owner and its deputy could talk their way past the samples

**Found by** a reviewer, which is a model, by reading, and shown on the simulated network. It was never released.

Each of these had blocks counted as stored with no honest holder of some item. It takes both partners of a team, and five accomplices near the item.

| the lie | why it worked |
| --- | --- |
| the deputy calls every honest peer lagging | a lagging place does not hold up storing, and only "passed over" was sampled |
| the same, and "passed over" once the lot is counted | counted lots were left out of the samples, so the lot also settled |
| the owner first reports one lot that honest peers have, and then the rest on peers that forget | the samples passed once for each parcel, and were never taken again |

**Fix.** Samples are of just the lots that are about to count, and only refutations carry over. While over half of those lots' core places lag, none counts.

**Cost.** In the model of 100 machines, on two seeds, a bridge's blocks were stored at the same second, with as many calls. Small parcels pay, since two failed peers are most of one lot's core, and an offer to a staller takes 10 s.
`TestManyPartnersOnUnevenMachines`, whose parcels have a lot or two, stored all in 95, 122 and 128 s with 1,569 to 1,666 offers. Before, that was 80, 90 and 114 s, and 1,378 to 1,548. The rule on lagging never applied there.

**What was not done.** Offering an item to a lagging peer would refute nothing: an honest slow peer may well take one item, and an overload would then drop honest teams.
Judging each lot by itself would catch a team that cheats on one item. With a fifth of the peers lying, about one lot in a hundred has most of its places passed over, so nearly every large parcel would cost further offers. That was computed, not run.

**A wrong first fix** kept a lead until the lots counted. A decoy that was held back for its lagging places then lent its lead to the next report.

**Tests.** `TestATeamCannotExcuseEveryHolderAsSlow` and `TestSamplesOfOneReportDoNotCoverTheNext`. Both failed before.

**Also, by reading alone:** once a bridge was told to stop, its journal took or dropped each entry at random, so a block's entry could follow a dropped receipt. It now drops all.
