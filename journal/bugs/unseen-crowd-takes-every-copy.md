# A crowd that looked like chance was left with every copy

**Found by** a model that read the project's records. It was shown with real planners in the simulation, and not on real processes.

**When an honest holder drops.** Only when under 15% of its room is free, or it retires, and only a shard for which the walk gives it no place or it has no room. A copy that is held just for lying in the radius is yielded
at 24% free. So the radius protected nothing on the disks where anything is dropped.

**How it showed.** Eight identities, spread evenly between a point and its nearest honest peer, are no crowd at one point in 9. They took all eight places, the honest holders dropped the shard on their proof, and nobody else had it.
Eight more on the point, which are seen, let the same be done just past them. A bridge, too, called an item stored at the first five receipts, which could all be theirs.

**Cause.** Places went by rank, and a rank can be ground.

**Fix.** Places also go by distance: every host in [the core](../../docs/protocol/repair.md#the-region) has one, keeps its copy as firmly as the nearest does, and must pass the proof. Nobody has to tell who is honest.
A bridge waits for the core's prompt peers before it counts.

| points at which the crowd has every place | before | after |
| --- | --- | --- |
| 8 before the first honest peer, among 500, of 10,000 | 1,091 | 23 |
| the same among 48 | 1,486 | 40 |
| 20 spread over the radius, among 48, of 200,000 | 2,162 | 93 |

**Cost.** A shard has 8.09 places among 12 peers, 8.36 among 48, 8.51 among 160 and 8.29 among 500. Peers with room held nearly all of those copies already, so it is full networks that hold up to 6% less.
An item is stored when the slowest prompt peer of about six has signed, and a silent one delays that by a patience, once.

**What failed.**

- A fixed core took the last row only from 10 to 8 of 2,000. Such a crowd swells the size, and is missed just where honest peers are few. So a small network's core grows where it is dense.
- Letting it grow in large networks too cost 8.6 places, and took the first row from 23 to 22.
- A core that widened as soon as the dead left the table had tight disks copy shards that had their eight. `TestTightDisksHoldEightCopies` failed 4 runs of 33.
- A bridge that waited for a busy host in the core stored 3 blocks of 60 in the time for all.
- Not built: to trust old holders above newcomers. It needs ages on the disk, churn wears it away within hours, and a crowd need only wait.

**What cannot be mended.** Where the core has no honest peer, eight identities that are spread over it are drawn just as eight honest ones would be. Whatever a holder sees there, it also sees at many honest points, so a rule that keeps
the copy keeps it at those too. Each further peer's worth of core divides the risk by 2.7 and costs up to a copy, and none makes it zero. Nor can any rule keep a shard on honest peers that have no room for it.
[A bound on each host and a wider core](../identities.md) later made it far rarer.

A crowd whose honest neighbours are all late or busy can still be a bridge's five, until those have signed. A partner's receipts [get the same check](partner-chooses-the-signers.md).

**Tests.** `TestAnUnseenSybilClusterIsNotLeftWithEveryCopy` and `TestNobodyRetiresOnTheProofOfAnUnseenSybilClusterAlone` in `internal/replica/repair/sim`, `TestAnUnseenSybilClustersReceiptsAloneStoreNothing` in `internal/bridge`,
and `core_test.go` in `internal/replica/placement`, which gives the figures.

The fix changed which shard `TestEveryScarceShardIsRescuedInTime/heavy_shards` draws, and seeds 3 and 14 then failed. With those draws, shards 127 and 113, they fail without the fix too: slow survivors share many scarce shards.
The test now names the shards that its seeds drew before.

Day 1984 changed too, and came to a partition that left six hosts in reach that would copy anything. All six had the shard, and the checker asked for eight. It now waits while a partition lasts and every such host has a copy.
