# A last copy can wait for minutes in a shared backfill

**Found by** a tester, which is a model, on real processes. Six hosts had two peers each, and three partners wrote to them at 2 Mbit/s. One peer of each host was killed, within the network's first minute.

**How it showed.** Bundles that had been on six hosts were still on one after 90 s, and once after 150, where 5 copies are promised within 45. Nothing was lost. A kill after the backfill, or with a lone bridge, did not show it in 2 runs each.

| program | the tester's runs that failed | later runs, on busier cores |
| --- | --- | --- |
| the fourth release | 0 of 8 | 2 of 4 |
| before [the change to settling](dead-signer-hides-its-sibling.md) | 0 of 4 | 2 of 4 |
| today's, with that change undone | | 1 of 3 |
| today's | 2 of 11 | 3 of 6 |

A run fails only after 90 s. Three that passed took 67 to 90 s, two of them on today's program.

**Cause.** Not traced. The table shows that it is older than that change. The delay fits a sync that waits until it is overdue, after 2 minutes, so the loading peers may see no loss, or end its repair too soon.
One lead: `lastLoss`, in `internal/replica/repair/planner`, ignores a silent peer that has never given a summary. In so young a network, the dead may not have.

**Fixed** later. That lead was [the cause](deaths-before-the-first-poll.md).
