# With the default shard bits, a small network repaired nothing in time

**Found by** three testers (models), who left out `--shard-bits`, as the docs tell a public network to. No drill had.

**How it showed.** With 65,536 shards, 8 peers and 300 blocks, a replaced peer lacked 13,013 of 18,216 items after 5 minutes. A last copy was still alone after 150 s.
Each peer took 175 to 216 MB. On a sound, growing network the alert on few copies was on in nine scrapes of ten.

**Cause.** Nearly every locator of a young chain has a shard to itself, and repair's unit was the shard.

- A sync moved one shard, and a plan started two from each source.
- A profile gave 103 of 120 MB to the planner's records of shards and partners' claims, and four tenths of the processor time to plans.
- A new shard counted as one copy until its other holders' summaries had been read again.

**Fix.** Repair works on [groups](../docs/protocol/repair.md#groups) of neighbouring shards, whose number follows the peers and the blocks. Both kinds of key are sharded by a prefix, so a group is a shard of a coarser
sharding, and the planner's rules are as they were. A request names its grain. A shard whose first items a bridge is still placing is left out of the fewest copies.

The store's record of a file is smaller, a folder is listed in pieces, and at most 2,200 files stay open. When a device has under 32,768 free inodes, they bound the room that it is said to have.

**What failed.** My first choice, 256 groups for 8 peers, passed on loopback, and took 56 s to make five copies over simulated wide-area lines. A peer makes about four syncs a second there. With 64 groups it takes 27 s.
One grain for a whole network would need an agreed count of its peers, so each peer chooses. A coarser peer then never finds eight whole copies of a group whose halves have different owners, unless one of those takes both.
Taking only shards above the horizon for new failed 3 runs of 60: the horizon jumps once after a start.

**Cost.** About one group in twenty has up to one more copy. A peer gives up room a group at a time, of up to 256 blocks. The counts of shards in its metrics are of groups.
Beside earlier peers, which know no groups, copying is as slow as it was, and drops and retirements wait.

**Still open.** The store keeps a record of each file, so memory grows until a peer has files for all its shards. Packing those records gained a quarter. By my count no packing
brings 65,536 of them under 60 MB: neighbouring shards would have to share a file, which is a new format and was not tried.

**Tests.** In `internal/replica/repair`: `TestAThousandShardsAreRescuedInTime`, `TestNewShardsAreNotReportedAsScarce`, `TestPeersOfDifferentGrainsKeepEveryCopy` and `TestAPeerThatRefusesGroupsIsCopiedFrom`.
`TestGroupsAreShardsOfACoarserStore` in `internal/storage/store`. `blackbox/run -public` runs the outside check with these settings.
