# A last holder whose line had been down was not rescued in a backfill on full cores

**Found by** [an earlier release's script](../earlier-scripts-on-copies.md), run beside spinning processes. A holder's line is down for 330 s, and the others die. 135 of its 150 last copies were still alone 92 s after its return. Before [the bound on repair](../one-bound-for-repair.md), none was after 65 s. On idle cores it took 16 s.

**Cause.** In a backfill claims cannot show how few copies an item has, so a shard's urgency goes by how many of its holders have died. A peer that hears nobody sees its table shrink, and regroups: here from 128 groups to 32, and back.
The new groups knew of a loss, but of no deaths. Bridges had given eleven other hosts a few items of each, so the holder took five copies for certain. It warned of a plain loss, and the others left that to the bridge for seven minutes.

**Fix.** A new group takes over the count of the dead, and that it was down to its last copies.

**Test.** `TestRegroupingInABackfillKeepsTheUrgencyOfALoss`, in `internal/replica/repair/planner`.
