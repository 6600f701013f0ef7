# The lab swept in the middle of a rescue, and found four copies

**Found by** the workload `aimed/last-copy-among-misroute`, as "an item has only 4 copies". Of 11 runs, 4 had such an item when the settle began.

**Wrong guesses.** Relaxed pings, and repair that had stopped. A census every 10 s showed neither.

**Cause.** The workload kills 25 holders of one block, which leaves some neighbouring shard with four honest hosts. Its holders [wait out the silence](../../docs/protocol/repair.md#silence), so the times fit its 27 s and 45 s:

| after the deaths | fewest honest copies, in three runs |
| --- | --- |
| 29 s | 4, 4, 4 |
| 39 s | 5, 5, 5 |
| 59 s | 8, 8, 8 |

That is within the promised 45 s. But the lab ends its settle once every item has eight copies, misrouters' included, and nothing has moved for 2 s. The crowd of 20 misrouters made up those eight.
So it swept 31 s after the deaths, and judged by the honest copies alone.

**Fix.** The settle also waits for five honest hosts, within the scenario's own `settle_s`. No target or scenario has changed. The wait is longer only where the run would have missed that target.

**Left.** A shard that no event aims at is held to five honest copies by the end of the settle, and not to the 45 s. That was so before, whenever copying went on.
