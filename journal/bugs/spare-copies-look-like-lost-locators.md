# Unfilled spare copies looked like lost locators

**How it showed.** In the operator's page, `status --check` after the full disks waited for "shards that lost locators" to clear. On busy cores that outlasted the page's 120 s.
The bridge believed the same census, and read the whole chain again for those shards.

**Cause.** A census calls a shard's locators lost if it has far fewer than the other shards, and took the median of its owners for that number. A shard has about 17 owners.
A backfill writes to the nearest eight, and the rest fill their spare copies in spare time. So just over half lag, and the median was theirs. Once most shards' spare copies were filled, the others looked lost until theirs were too.
In each such shard that was examined, the eight nearest peers had equal files, well above the median size.

**A wrong guess** was that the bridge had settled the waiting blocks on the first hosts to regain room. The groups of equal files were the nearest eight, as they should be.

| a shard's locators are | outcome |
| --- | --- |
| the median of its owners | the bug |
| the most that any five owners claim | not taken: with a quarter liars, over a third of shards have five among their owners |
| **the median, or what five of the nearest eight claim if that is more** | to hide a loss takes five liars of eight. The sample of heads is a check apart, as before |

Which copies count as whole still goes by the median, so liars have no new way to make honest copies look partial.

**Seconds of that step.** The busy runs shared 16 cores at a load of 160 to 390, which varied between them.

| program | busy cores | 4 idle cores |
| --- | --- | --- |
| the fifth release | 55 | |
| before | stopped at 200, in both runs | |
| after | 42, 51, 51 and 51 | 38 |

On one of those stuck networks, at the same moment, the old `status` named four shards and the new one none.
The page's longest wait is now for the lost block, 56 to 63 s in all these runs. About 55 s of that are the bridge's two timers.

**Test.** `TestUnfilledSpareCopiesAreNoLossOfLocators`.
