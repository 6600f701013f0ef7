# Blocks were lost for good, and no alert fired

**Found by** a tester (a model), on real processes: slices loaded the chain, a bridge with `--from` followed it, and the holders of 16 old blocks lost their disks.

**Cause.** The only rule read a counter that a bridge raises when it restores one of its own blocks, so it watched the cure. No rule read the peers' count of lost blocks, and lost locators, pages, tiles and epochs had no metric.

**Fix.** `TracewellDataLost` reads two witnesses, and keeps no `instance`, since the reporter changes with churn.

| witness | sees | misses |
| --- | --- | --- |
| a following bridge's censuses, which it took anyway | the whole network, audited: what two in a row have missed, and scarce shards | a network with no such bridge |
| the peer nearest to each shard | blocks, pages, tiles and epochs by their lists, and locators while it rebuilds them | the shards of peers that nobody scrapes; pages, unless the network begins at block 1; the newest pages, which may never have been placed |

**What failed first.** Rules on the peers' count alone. On real processes it stayed 0 for 200 s, in two runs of two. It had three faults.

- The peers were being refilled at their first look, so they skipped it, and waited two minutes for the next. They now look once the writes have ended. The log of a third run showed this.
- A peer judged what the network should have by its own shards, and a wiped one has none. That was my first guess at the cause. It now reads the heads of the chain's first and last four blocks once, if its shards do not show them.
- It compared claims with a list that was 40 s older, so on a growing chain new blocks made up for lost ones. Each claim is now held to its own horizon. A search that cannot tell keeps the last count, where it gave 0.

**Cost.** Up to eight reads of a head at a peer's start. A bridge keeps one census's losses.

**Left.** Neither witness looks while a backfill writes, since a gap may be on its way. `status --check` still fails then. Blocks that nobody ever stored count as lost if they lie between stored ones, as they do for `status`.

**Tests.** `reported_test.go` in `internal/bridge`, `TestALossIsReportedThoughHalfTheKeySpaceHasLostItsDisks`, and `alerts_test.yml`.
