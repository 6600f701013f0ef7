# A stored transaction was `not_found` while the network restarted

**Found by** the project's own drills: `restart` 369229602, `split` 798932477 and `oneway` 24245698. A tester, which is a model, got the same with its own peers silent and `--bootstrap` naming another network's.

**Cause.** "Not here" counted alike from anyone. Peers that had just started denied, and named only those whom they had reached, so the silent holders were struck from the count.

**Fix.** "Not here" carries a mark: the peer's network, and whether it has [caught up](../../docs/protocol/reading.md#denials). It lies in the field that names a pusher, which means nothing with that status.
A new status or field would have made released clients ban the peer.

A client's fresh table again outweighs its guides. [That was taken back once](../dead-tables.md), since a table may hold a liar's inventions. This time it holds only for peers that two sources have named.

**Tests.** `TestAStoredHashIsNotDeniedWhileTheNetworkRestarts`, `TestAnOwnerWithAnEmptyDiskDeniesNothingUntilItHasCaughtUp`, `TestAnotherNetworksPeersDenyNothing`, `TestOnlyPeersThatHaveCaughtUpCanDeny`,
`TestGuidesCannotStrikeTheSilentFromAFreshTable` and `TestPeersThatTwoSourcesHaveNamedAreNotStruck`. The last passed without the fix at first: its client held tokens from most peers.

**Cost.** 8 bytes in each denial. If most peers restart and a quarter stay away, an unknown hash can be `unavailable` for 90 s.

**What is left.** Released peers send no mark, and released clients ignore it. A root file with no attesters cannot tell apart two networks with the same chain ID and shard bits. Who named a peer is not saved between runs.

**Second try.** `TestAnOwnerWithAnEmptyDiskDeniesNothingUntilItHasCaughtUp` failed in CI, and then 1 run in 6: a peer denied for every shard once it had copied its first. A starting peer that has had to copy a shard is unsure of the others within its radius. It then passed 560 runs.
The first form woke the planner when that doubt ended, and the changed timing made a seed of `TestEveryScarceShardIsRescuedInTime/heavy_shards` late. The doubt carries its own end instead. The late rescues of heavy shards are a known issue, and that is no fix for them.

**Since then.** `not_found` [needs a proof](../proved-refusals.md). Of the rules on who may deny, only the wait of a starting peer for its table is left.
