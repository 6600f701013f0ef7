# The tenth that stalled

**Question.** A tenth of the full test had loaded in [372 s](quorums-first-on-many-machines.md). Did it still, after the fifth release's 209 fixes? They had been tried only on one machine.

**No.** [The run](../experiments/scale/results/tenth-deadline), once, at `a7c9ab9f`, was stopped 1,273 s after the bridges' start with 19,564 of 200,000 blocks unstored. No traffic ran.
Only its `machines.json` was kept. The merge of that time gave an unfinished load a `load_s` of 1,435, a `backfill_s` of 1,273 and a rate. Those were changed to `null`, as the merge now writes them.

## Why

- **"99% of receipts" misled.** Locators go first, and bundles are one item in 56. At 420 s only 35% of the blocks were stored. The machines were also slower: ready in 100 s, against 73.
- **At 420 s repair's deadline fired everywhere.** It had been added so that an item on five hosts gets eight within ten minutes, even in a backfill. The load of 372 s had no such deadline.
  Repair rose from 2 to 22 items a second on each peer, and stayed there. The bridges' share of a core fell from 14% to 7%, and later to 3%.
- **The heaviest peers fell furthest behind.** Where identities are sparse, a peer owns 1.7 to 2.4 times the usual share. Their blocks ended 30% stored, and the others 92%. Repairing neighbours probably starved them; they may also have been full.
- Fourteen bridges owned 75% of the unstored blocks' bundles.

## What follows

A deadline that every peer computes from the same load fires on all of them at once, on cores that the load already fills. Keeping it only for calm peers was tried in an overloaded rehearsal, and lost: they still repaired.

The deadline is not the only cause. With or without it, partner bridges wait for each other, and a load ends with the slowest. Four rounds of rules did not cure that:
[quorums first](quorums-first.md), [deputies' backups](the-last-percent.md), [moving parcels](moving-parcels.md) and [referees](referees.md). Half of the test loaded in 1,217 s, in about 1,755, and once not at all.
