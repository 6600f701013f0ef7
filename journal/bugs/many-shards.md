# With the default shard bits, a small network repaired nothing in time

**Found by** three testers (models), who left out `--shard-bits`, as the docs tell a public network to. No drill had.

**How it showed.** With 65,536 shards, 8 peers and 300 blocks, a replaced peer lacked 13,013 of 18,216 items after 5 minutes. A last copy was still alone after 150 s.
Each peer took 175 to 216 MB. On a sound, growing network the alert on few copies was on in nine scrapes of ten.

**Cause.** Nearly every locator of a young chain has a shard to itself, and repair's unit was the shard.

- A sync moved one shard, and a plan started two from each source.
- A profile gave 103 of 120 MB to the planner's records of shards and partners' claims, and four tenths of the processor time to plans.
- A new shard counted as one copy until its other holders' summaries had been read again.

**Fix.** Repair works on [groups](../../docs/protocol/repair.md#groups) of neighbouring shards, whose number follows the peers and the blocks. Both kinds of key are sharded by a prefix, so a group is a shard of a coarser
sharding, and the planner's rules are as they were. A request names its grain. A shard whose first items a bridge is still placing is left out of the fewest copies.

The store's record of a file is smaller, a folder is listed in pieces, and at most 2,200 files stay open. When a device has under 32,768 free inodes, they bound the room that it is said to have.

**What failed.** My first choice, 256 groups for 8 peers, passed on loopback, and took 56 s to make five copies over simulated wide-area lines. A peer makes about four syncs a second there. With 64 groups it takes 27 s.
One grain for a whole network would need an agreed count of its peers, so each peer chooses. A coarser peer then never finds eight whole copies of a group whose halves have different owners, unless one of those takes both.
Taking only shards above the horizon for new failed 3 runs of 60: the horizon jumps once after a start.

**Cost.** About one group in twenty has up to one more copy. A peer gives up room a group at a time, of up to 256 blocks. The counts of shards in its metrics are of groups.
Beside earlier peers, which know no groups, copying is as slow as it was, and drops and retirements wait.

**The store's share.** That left 0.6 KB for each file, of which there can be 131,072 and as many indexes. I had judged that only a new format could mend that. It took three changes, and none to the disk:

- Past 1,024, short tables are packed into pages of 64, and unpacked for each use. Sums and searches for a range go by a packed table's first fields.
- The quota knows a file by a hash of its name.
- A folder is walked, where it was listed into a map every 10 s.

A store with 30,051 files takes 68 bytes for each. Eight real peers with 64,261 files each peaked at 47 to 49 MB, and at 52 to 57 MB once `tracewell status` had asked for every shard's claim.
That run was on a starved machine, and its script gave up at about 1,300 of 1,500 blocks. No real peer was tried with all 262,144 files. A read of a packed table makes a few small allocations.

**Tests.** In `internal/replica/repair`: `TestAThousandShardsAreRescuedInTime`, `TestNewShardsAreNotReportedAsScarce`, `TestPeersOfDifferentGrainsKeepEveryCopy` and `TestAPeerThatRefusesGroupsIsCopiedFrom`.
`TestGroupsAreShardsOfACoarserStore`, `TestManyShardsTakeLittleMemory` and `TestPackingChangesNoTable` in `internal/storage/store`. `blackbox/run -public` runs the outside check with these settings.
