# A restarted peer kept the shards that it had forgotten

**Found by** a model, in a hard tenth (100 one-core machines, 2,000 peers).

**How it showed.** One peer went from under 87 MB to 128 in ten seconds, and still had 118 five minutes later. The six largest peers were all on machines that had lost power. There was no heap profile of any of them.

**Cause,** as measured on one planner with a real table and scripted partners. Three things meet.

1. A table that lacks half of its sixteenths gives a size near zero, and one that lacks six gives a third of its length. Beside that size every peer that is known lies in a Sybil cluster.
   So each shard's walk looks through the whole table, and the shard kept all of it in `crowded`: 65 KB, for good, of which the last 56 entries are ever read.
2. The plan in which the grain changes [begins about 900 mirrors](a-change-of-grain-makes-every-mirror-fit.md), and the next plan forgets them.
3. `Planner.awake` was cut to length zero in each plan, and its array kept whatever lay past the new length. So the largest burst of shards that a peer ever had stayed in memory, with their candidates and the summaries that those point into.

**Fix.** The array is cleared, and a shard keeps only the part of `crowded` that it may ask. No decision changes: four simulated spans of six hours start the same jobs at the same times.

| Live heap of that planner, MB | after the change of grain | a plan later | 14 minutes later |
| --- | --- | --- | --- |
| before | 35 | 36 | 35 |
| the array cleared | 35 | 11 | 10 |
| and `crowded` bounded (today) | 23 | 7 | 6 |
| and [sized-groups.patch](../../experiments/mirrors/sized-groups.patch) | 6 | 7 | 6 |

**Cost.** None that was measured.

**Wrong guesses.**

- *The walk has no bound among silent partners.* Only 256 are pinged, so it ends near there. With every ping lost, 40 shards had 12,000 candidates (7 MB), which were freed within two minutes of the answers' return. With 70% lost they had under 3,000.
- *The table passed 2,048, where the grain changes.* The tenth has 13 shard bits, so its grain is zero from 257 peers on.

**On real peers.** The next tenth, still without the fix, profiled one restarted machine, whose largest peer had 74 MB. In its three largest heaps, plans held 13 to 24 MB: 7 to 13 from `look`, and 6 to 10 of candidates.
A peer of another restarted machine reached 133 MB, with no profile.

**What is not shown.** No tenth has run with the fix, and it leaves a peak of one plan. The two largest peers grew 220 s and over 300 s after their restarts, when tables were full. Nothing measured here explains so late a burst, so they may have another cause.

**Tests.** `TestShardsThatAreForgottenAreFreed`, `TestNoShardKeepsAListOfATableThatIsStillFilling`.
