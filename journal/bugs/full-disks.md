# New blocks stayed short on full disks, while old ones had a dozen copies

- **Found by:** the outside check, `blackbox faults -mode tight -seed 179976496`: 66 blocks stayed on 6 or 7 hosts. A seed does not fix the peers' keys, and two reruns before the fix passed, in 86 and 151 s.
- **Reproduced** in the planner's simulation: 14 peers have a fifth more room than 8 copies need, and the chain doubles amid restarts and a partition. On three seeds of four every disk filled to the last block, and stayed so.
  Shards lay in 10 to 14 parts, and the newest blocks had 1 to 4 copies.

## Causes

| cause | fix |
| --- | --- |
| A part could go only once 8 owners were whole, and those needed its room to become so | owners need only have the part's own items |
| Holders that had yielded a shard count in no proof, so a shard with 12 holders could have too few owners for any to go | those whose parts must stay anyway stand in as owners |
| A peer planned as if its yielded shards were gone. So it went on owning small parts that it could never complete, and that could have gone at once | it yields those |
| All hosts with room held the shard already, and the full ones kept shards that those could have taken | a full peer hands one of those over |

Besides, a peer offered a quarter more room than it would give, since it sets that aside for code. Each such peer held a place for 45 s.

The proof is the same: 8 hosts that own the shard show every item of the copy that goes, and all who have places are among them.

## Tests

`TestSurplusGivesItsRoomToShardsThatAreShort`, `TestFullPeersMakeWayForAShardThatAllWithRoomHold` and `TestAPeerOffersOnlyRoomThatItWillGive` failed before on 3 seeds of 4, 4 of 4 and 2 of 2.
The first now has 8 copies of everything on 48 seeds of 48, in 73 s on average and 137 at most.
The second has them on 32 of 32, but fails on seed 31, where one more shard was dropped over 15 minutes later. It passes since [a later fix](full-peers-never-rest.md).

The drill then passed, with 8 copies after 86 s. A run before that broke off with no verdict, at a load of 900: a restarted peer was not serving within 2 minutes.
Of 60 new simulated days none lost an item. One failed, since a partition left only 7 honest hosts with room on the side that is counted.

## What failed

- The first two fixes alone left 2 seeds of 32 stuck.
- To make way, shards that could move first competed afresh with all new ones. A peer then took and dropped one shard every few seconds. They now give way only to a shard that has nowhere else to go.
- Counting nearer holders of surplus in a proof was rejected on paper: two that leave together could count each other.

## Cost and limits

Full peers that hear of the same shard each hand one over, so more move than had to. A stand-in takes new items of its shard while it stands in.
A part still goes whole or not at all. If every part on every disk had an item with under 8 copies, nothing could go. No run showed that.
