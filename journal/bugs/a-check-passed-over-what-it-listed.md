# `status --check` passed over scarce shards, lost epochs and another history

**Found by** testers (models), mostly by reading. Each is reproduced in a simulated network.

| it passed with | cause | fix | test |
| --- | --- | --- | --- |
| scarce shards in its own list, or a tile that lost its last copy during the grace | a fault had to show in both looks, in the same form | the grace excuses only blocks that became final after the first look | `TestACheckNeverPassesWithScarceShardsInItsList`, `TestACheckFailsOnATileThatIsLostDuringItsGrace` |
| a lost epoch | it never looked | it lists them, and the blocks over which to run a bridge | `TestPeersReportLostPagesTilesAndEpochsUntilABridgeHasRun` |
| a `--source` of another history | it compared only sizes | the source must prove the peers' checkpoint | `TestACheckComparesItsSourceWithThePeersByHistory` |
| restored peers, and a `--source` or `--newest` that is behind even them | any length vouched for them | it cannot tell, and exits with 1 | `TestWhoeverKnowsLessThanRestoredPeersDoesNotVouchForThem` |

**Cost.** A shard that is scarce only at the second look fails the check. Each look asks the source again, and may read its epoch roots, 32 bytes for 512 blocks. A network from before epochs were items fails until a bridge has placed them.

## What no check can tell

**A source that went back with the peers,** to the same block, is the same as a chain that ended there. Only an earlier check's `--state` shows it.

**Without `--source` or `--newest`,** a stranger with an old checkpoint, or a snapshot of memory, vouches for restored peers. [No peer can know better](../freshness.md), so the only fix is to demand one of the flags. That would end every existing alert that has neither, and is not done: `TestABridgeWithAnOldCheckpointVouchesForNoRestoredPeer` is expected to fail.

**A closed port behind a router that still admits the checker.** In a network so small that every peer has called the holder, no stranger is left to dial it. The checker then gets the same packets whether the port is open or closed, and so does the holder.
A check could refuse to pass unless a stranger has lately reached each holder. But a bridge on the checker's machine is never a stranger, so every sound small network with that usual set-up would fail for good. It can miss this fault or raise that alarm, and it does the first: `TestFrequentChecksNoticeAClosedPort` is still expected to fail.
