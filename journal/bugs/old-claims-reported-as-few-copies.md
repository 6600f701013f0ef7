# On full cores, peers reported too few copies for minutes after a backfill

**Found by** following the manual's new network with 10 peers. For 140 to 170 s, peers gave `fewest_copies` of 1 to 7 and advised "on fewer than 5 hosts", while `status` found every shard on 8 or more.

**Cause.** A peer polls its partners as their first items come. While it is filling, at the least share, it does not ask again for two minutes. It compared those first claims with its own copy, which had since grown, and found each holder short.
A dump of one peer's candidates showed it: every claim was a minute old, and about the blocks under 43 where the horizon was 86. On idle cores the report lasted only one sample, so a first try to repeat it failed.

The advice also took `scarce > unchecked` for a known lack. But unchecked shards include those with 5 to 7 copies, so they could hide a scarce one.

**Fix.** In a backfill, a shard that has had no loss counts as unchecked. Its figure is at least its audited holders, up to five, since a bridge stores nothing on fewer. After a loss it is by the claims, as before. The planner counts the shards that are known to be scarce, and the advice goes by that. No decision of repair reads these figures.

| beside 3 spinning processes for each network, on 2 cores | `fewest_copies` from 45 to 145 s | peers that advise | from 162 s |
| --- | --- | --- | --- |
| before | 2 to 9, none unchecked | 5 of 10 | 8 or 9 |
| after | 5, with 16 to 55 shards unchecked | 0 | 9 or 10 |

To poll sooner would spend the share on a report. To mark the shards as unchecked alone would have left the alert on `fewest_copies` firing in a long backfill.

**Test.** `TestWhatAPeerReportsOfItsCopies`, in `internal/replica/repair/planner`.
