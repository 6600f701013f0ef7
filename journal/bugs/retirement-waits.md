# Retirements that did not end

**Found by** testers, which were models, on real processes. The last row was a lead from reading the code.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| On a full XFS disk, `retire` exited with "no space left on device" | XFS needs blocks for even an empty file | The peer keeps an empty file ready, which becomes the request by a change of name | a script on a loop device |
| `sudo tracewell retire` looped on a full disk | The peer could neither replace nor lengthen root's file | It puts its own blank in the request's place | `TestAnotherUsersRequestEndsOnAFullDisk` |
| A peer that had missed a farewell waited for that host, once the witnesses had restarted | They kept farewells only in memory | The file `retired-hosts` | `TestAPeerThatHasMissedFarewellsRetires` |
| In a large network, one holder that passed audits and failed proofs held a retirement up for good | One that lacked items never lost its place. If one did, the next peer saw 8 sound owners, and declined | Both lose their places. A peer within 4 radii takes a shard on a retiring holder's word | `TestAHolderThatFailsOnlyProofsIsReplacedInALargeNetwork` |

**Cost.** Two small files in the folder. A sound holder that says farewell can have near peers copy its shards. Those copies are surplus once it stops.

**Left.** A peer of the second release says no farewell, so in a network of under 7 hosts the others wait a day for it (`writes/released_peer_retires_first.py`).
All that it shows before it goes is that it owns nothing and has no room. So does a full peer, whose silence may be a line that is down, so that was not taken for a farewell.

The one peer that never retired in `blackbox routers -seed 852664183` was not traced. The last row would explain it, but that is a guess.
One rerun with these fixes failed: none of the 30 had retired after 8 minutes. Its 200 peers shared five cores with other tests, and 74% of all requests were refused.
The code before the fixes was not run that way, so the rerun neither shows a new fault nor rules one out.
