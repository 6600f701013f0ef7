# A summary hid an early holder's shards from the peers with room

**Found by** a tester, which is a model, on real processes.

**How it showed.** Five holders had 1,024 shards, and all newcomers in one half of the space were full. After 5 minutes, nine tenths of that half's locators were on no newcomer.

**Cause.** A peer asks for the 512 or so claims that are nearest to itself. A far recruit took the rest for shards that its nudger did not have.

**Fix.** A peer notes how far a summary reaches. If a shard that it shares with the partner lies beyond, it asks for four times as many.
Of the further claims it keeps only those to its own shards, so a liar cannot fill its memory. The last check before a retirement had the same limit, and asks for as many.

**Cost.** Longer summaries from such holders. No packet changes. The tester's script now has 8 copies after 30 s.

**Test.** `TestFarPeersWithRoomLearnOfAnEarlyHoldersShards` in `internal/replica/repair/sim`.
