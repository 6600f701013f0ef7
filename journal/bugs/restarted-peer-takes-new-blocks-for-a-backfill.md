# A restarted peer took new blocks for a backfill, and short restarts then caused repair

**Found by** repeated runs of `TestShortRestartsOnAGrowingChainCopyNoOldBlock`: a shard gained a ninth copy. With logging in the planner it failed 1 run of 70 on its second seed, and none of 16 on the others. It cost a needless copy, and lost nothing.

**Causes.** A peer came back, and 5 s later three other owners of one of its shards were restarted.

| cause | fix |
| --- | --- |
| After a restart the horizon jumps to the newest block. A block that the bridge was still placing then lay under it, so the peer was filling for 15 s. Nobody nudges a filling owner, so it went on lacking what it had missed, and the shard turned scarce. A loading peer also copies a shard whose new blocks it gets in an absent owner's stead | For 20 s after the jump, only a block over 32 behind the newest makes it filling |
| When the shard turned scarce, the patience fell from 45 s to 10 s, counted from when the owner had begun to lag. It lost its place at once, in the plan that first nudged it | An owner that still has its place starts afresh when the shard turns scarce |
| The restarted peer's first audit of a dying owner timed out, which costs a scarce shard's place. The silence took the strike back, but not the place, so the owner was not awaited | One strike costs no place until the peer may nudge |

**What failed.** I first guessed that the restarted peer had not seen the other owners before they died. The log refuted that. I then mended only the second cause, and 200 runs passed. But with every restarted peer made filling on purpose, 8 runs of 11 still failed, against 7 of 7 before. That showed the other two.

**Cost.** An owner that lags on purpose keeps its place for up to 10 s of a rescue, as a new recruit would. In a real backfill, a substitute may still copy a shard during its owners' short restart.

**Tests.** In the order of the table, each failing every time without its fix: `TestARestartedPeerDoesNotTakeNewBlocksForABackfill`, `TestAnOwnerThatLaggedUnaskedIsNotReplacedWhenOthersRestart` and `TestOneStrikeCostsNoPlaceBeforeThisPeerMayReplaceIt`.

With all three fixes, the first test's case passed 282 logged runs of 282, 144 of them on that seed. In none was a restarted peer seen loading, or any peer nudged to take a further copy.
