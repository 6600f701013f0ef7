# Review of repair in a load, and of its tests at one width

A model that had not written them read the changes behind [nudges-in-a-load](nudges-in-a-load.md), [resting-shards](resting-shards.md) and [one-width](one-width.md).

| tried | result |
| --- | --- |
| true deaths just after false ones, on full cores | [late, and once a last copy was left alone](bugs/true-deaths-wait-behind-false-ones.md). Mended for two hosts or more |
| signers that restart with empty disks while the share is overdrawn | the same fault, and the same fix |
| the whole package | one test failed now and then: [owners listed a surplus copy](bugs/owners-list-a-surplus-copy.md) |
| liars that claim to be filling | by reading only. They must be most of the partners of a peer whose own cores are full, and cannot put off a grave loss. Peers report only their own writes, so the state cannot feed itself |
| a resting shard that misses an input | by reading only, and none found. A shard at risk never rests |
| a lone death under slower pings | those pings have since been deleted |

## Rare failures that did not come back

`TestAPartitionOfHalfAMinuteCopiesNothing` passed 48 runs of 48. The wait for a partition ended 1.3 s after the healing at the closest, and the last look begins 1 s before that end. That fits the earlier guess, and does not prove it.

`TestAListedSizeBuysNoTime` had been seen to fail 1 run in 12 for its large bundle. It passed over 150, some 40 of them on the code of that time.

## The changed tests

| test | verdict |
| --- | --- |
| peers that serve no client | **Weaker.** Two of its three kinds were replaced during the set-up. Each now also begins after it has passed audits, and an item must then be short |
| set-ups without spare copies, and those with more peers | As strict. Full disks leave the 8 to 11 holders that the narrow region did, and most now assert that there is something to repair |
| the small side of a partition | The bound for a shard is raised only to what the side already had |
| two open tests, deleted | Their late seeds run in the ordinary tests |
| the control with eight unanchored copies | Its purpose, that a loss can be seen, is asserted in the test with five sixths of liars |
| a growing tip | **Weaker, and left so:** it has no mirrors. The fix for surplus copies may allow them again, which was not tried |
| repair after a death in a backfill | It starts 30 s later, and its bound is the same |
| two planted faults | Still caught, but no longer required of the simulated days. **Left so** |
