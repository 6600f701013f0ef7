# Searches on a slow line

**The problem.** A search kept 16 bundles under way, each with a timeout from its start. On a line that needs over 0.6 s for one, all 16 [ran out of time together](bugs/searches-failed-on-a-slow-line.md).
Nothing tells a client its line's speed before it has used it, and that changes, so no exact window can be computed.

| option | verdict |
| --- | --- |
| the throttle of `trace`, which starts with 3 slots and tries a fetch again after it has timed out | not built. A gateway has one deadline for the whole request, so it has no second try. On a dead line a refusal would take two timeouts. And each search on a fast line would pay 3 round trips to reach 16 bundles, or 6 to reach 128 excerpts |
| a timeout that restarts whenever bytes come | not built. A peer that drips would hold a search for ever, and a gateway would still have no whole block to show after 8 s |
| the same as below, with a fixed second | not built. One dead holder costs a fetch about a second, and would leave a fast line with one slot |
| **start fully open, and let the later fetches give way** | kept |

A fetch that has used a quarter of its time while an earlier one is under way is cancelled and queued again, and its slot goes. A fetch that ends within an eighth adds a slot, so a window that doubles does not become slow.
The earliest fetch is never disturbed, and keeps its deadline. The one rule replaces the semaphore of replays, and also does their going one by one when memory is short.

| real processes, on busy cores | before, by the tester | after |
| --- | --- | --- |
| `history` of 24 blocks at 2 Mbit/s, where `trace` takes 1.1 s a block | refused after 10 s, 3 of 3 | 23.5, 26.6 and 28.3 s |
| `history` of 20 Ethereum blocks of 1.4 MB at 15 Mbit/s, which is 15 s of the line | refused | 30.8 and 31.2 s |
| `eth_getLogs` of those | `unavailable` | `too_large`, with a range of 2 or 3 blocks |

The last row then failed in a second run. A gateway took a search for stuck if no block had come in the last fifth of its time, and a block took about that long.
Now a pause of up to twice the longest earlier one still counts as moving. `TestASearchThatMovesSlowlyNamesAShorterRange` shows both sides.

On a simulated shared line, 100 blocks of 0.1 to 7 s each take under 1.1 times the line's time.

**Cost.** Nothing while fetches take under a quarter of the timeout. Blocks that each take longer for another reason, such as a replay of over 2.5 s, now go one at a time.
A block is sure to come only if it needs under three quarters of the timeout alone.

**The index's rows** had the same fault, by reading: those of up to 256 accounts shared one timeout. Each column now has its own, under the same rule. That was run only on a simulated line, in `TestTheRowsOfManyAccountsComeOnASlowLine`.
A gateway needs a whole round within its one deadline, so it still asks for all at once.
