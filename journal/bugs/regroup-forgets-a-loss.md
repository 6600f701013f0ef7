# A regrouping in a backfill forgot recent deaths

**Found by** a tester, which was a model, on real processes. Seven of 16 peers died in a backfill, and one joined. Up to 150 of 300 blocks still had one copy after 330 s.

**Cause.** The newcomer changed every peer's grain. The new groups began with no loss, and a dead partner whose summary had been cleared passed for an invention. So all was left to the bridge.

**Fix.** A regrouping is a loss of each new group. A silent partner counts if it has ever given a summary.

**Test.** `TestNothingEndsRepairWhileAShardIsShort`, for which the simulation gained grains. The tester's case then had 8 copies after 31 s.

**Cost.** At each change of grain in a backfill, each owner syncs once with each holder. Carrying the old groups' records over would save that, but would miss a loss that shows just after.
