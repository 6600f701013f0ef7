# Repair never finished a long block on a slow line

**Found by** a tester, which is a model, on real processes. A last holder of a block of 2.5 MB sent 200 kbit/s, and its line dropped for 6 s a minute. It still had the only copy after 480 s. With slow holders or a slow newcomer, the block stayed on 7.

**Cause.** A pull that ended kept only whole items and blobs. A call fails after 5 s of silence, and `makeRoomToSalvage` stops the slowest after a minute.

**Fix.** A puller keeps the start of the item, and its next pull has that start's hash. Any holder whose bytes match leaves them out, and so answers for the whole item.
The turns of salvages stay, since they are what gets an honest source past tricklers. They now lose nothing.

That alone left the last copy unrescued in 5 simulated runs of 6. Logs showed why, one cause after another:

| what happened | change |
| --- | --- |
| The holder kept its line for the reply that had broken off, and ranked that puller last. Others' audits in the queue passed for the reply | Only replies to pullers count as booked. An idle line's bookings end in 12 s |
| Another newcomer took the line in the gap, and began at zero | The line waits those 12 s for the first, if it has taken a sixth of the line's speed |
| The puller's "done" was lost with the line, so the holder sent a whole window to nobody, for up to 45 s of each minute | It is repeated to a silent peer |
| The puller's own audit of the block used up its host's share of the holder's memory | A failing source is not audited while it is salvaged |
| Audits took two thirds of a slow newcomer's line | They get a quarter of the time beside a sync |
| Each break doubled the wait for the next try | Not if it has added bytes |

**Rejected.** Going on only with the same sender, as clients do, needs no hash. But seven slow holders in turn would leave seven starts in memory.

**Cost.** Up to 16 MiB of memory for 10 minutes after pulls break off. A restart loses the start. A holder of an earlier release resets the new pull, and then sends from the beginning.
A line that has sent a reply of over a minute sends the same items to no other for 12 s.

**Tests.** The `TestALongBlockIs…` in `internal/replica/repair`, and `repairs/long_block_starts_over.py`.
