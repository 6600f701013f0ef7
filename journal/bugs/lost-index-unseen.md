# Lost pages and tiles passed the check, and most bridges left them lost

**Found by** testers, which are models, on real processes.

**How it showed.** With one shard's tiles gone, 4 of 12 keys were refused and `status --check` passed. After all disks were lost, the same `bridge --to` exited with 0, and 14 of 16 balances stayed refused.
A bridge with `--from` never placed its lost pages again, and an upgraded network with such a bridge never gained its tiles.

**Cause.** Only bundles were compared with a list. For the index a census gave a median count for each shard, which the check ignored. A following bridge compared that with the count of its own pages, so another bridge's hid the loss.
A bridge with `--to` dropped the result. And nobody answered for the blocks before a follower's first.

**Fix.** `proof/expected` lists each shard's bundles, pages and tiles. A census works out which positions each copy has, and what is lost is a subtraction. It lists only the parts of a copy that are neither whole nor empty.
The check fails on the missing items, a shard has as many copies as its rarest item of any kind, and both kinds of bridge place exactly what is missing. A follower also answers for the stored blocks before its range.
One peer's word no longer makes a census say that a backfill is at work, since that would put this off for good.

**Tests.** `TestEachLostItemFailsTheCheckUntilABridgeHasRun` has seven losses under five modes of bridge. Also `TestABridgeThatFollowsFromALaterBlockGivesTheEarlierOnesTheirIndex`.

**Cost.** A few listings for each shard whose pages fall short. A follower takes on the index of a backfill that ran with `--no-index`.

**Left.** An index that is wholly lost looks like one that was never placed, though a bridge that has placed it knows better. Locators have no list, so a census still samples them. Damage that no holder has read yet is not seen.
A bridge with `--to` takes its census at its start, so it misses what is lost after that.

**The fix's own fault,** found by a tester: after a trial of five blocks, a follower from block 1,490 placed the pages of the whole gap, and the check called it lost in spite of `--from`.
Both now leave it out (`TestBlocksBeforeALateStartThatNobodyStoredNeedNoIndex`).
