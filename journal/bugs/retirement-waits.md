# Retirements that did not end

**Found by** testers, which were models, on real processes. The last row was a lead from reading the code.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| On a full XFS disk, `retire` exited with "no space left on device" | XFS needs blocks for even an empty file | The peer keeps an empty file ready, which becomes the request by a change of name | a script on a loop device |
| `sudo tracewell retire` looped on a full disk | The peer could neither replace nor lengthen root's file | It puts its own blank in the request's place | `TestAnotherUsersRequestEndsOnAFullDisk` |
| A peer that had missed a farewell waited for that host, once the witnesses had restarted | They kept farewells only in memory | The file `retired-hosts` | `TestAPeerThatHasMissedRetireNoticesRetires` |
| In a large network, one holder that passed audits and failed proofs held a retirement up for good | One that lacked items never lost its place. If one did, the next peer saw 8 sound owners, and declined | Both lose their places. A peer within 4 radii takes a shard on a retiring holder's word | `TestAHolderThatFailsOnlyProofsIsReplacedInALargeNetwork` |

**Cost.** Two small files in the folder. A sound holder that says farewell can have near peers copy its shards. Those copies are surplus once it stops.

**Left.** A peer of the second release says no farewell, so in a network of under 7 hosts the others wait a day for it (`writes/released_peer_retires_first.py`).
All that it shows before it goes is that it owns nothing and has no room. So does a full peer, whose silence may be a line that is down, so that was not taken for a farewell.

The one peer that never retired in `blackbox routers -seed 852664183` was not traced. The last row would explain it, but that is a guess.
One rerun with these fixes failed: none of the 30 had retired after 8 minutes. Its 200 peers shared five cores with other tests, and 74% of all requests were refused.
The code before the fixes was not run that way, so the rerun neither shows a new fault nor rules one out.

## Amid constant faults

In [the soak](../outside-check.md#a-soak-with-state-calls-and-the-new-repair), 0 of 11 retirements ended. My first simulation of it did not fail: all 8 ended within 126 s.
So I ran the soak with throwaway counters in the planner. Three retiring peers had 256 groups each, and none ended in 2 to 5 minutes. One got to 253, and fell back to 100.

| cause | fix |
| --- | --- |
| Only a plan starts a proof, four ran at once, and a real plan came once a second. The simulation's came five times as often | up to 32 run, while each is quick |
| A silent holder kept its place for 45 s. Among 32 peers, that stopped up to half of the shards, and somebody was nearly always silent | a copy that must go waits for nobody |
| No proof began until every place was whole, by a median that moved with each block | 8 places with this peer's items are enough |
| With those three, 1 seed of 4 still failed: each replacement had to copy a hundred shards before the next fault | after one silence, each shard gets two spare hosts |
| A peer over its capacity waited for a newcomer, which copied its shards last | those come first after scarce ones |

With a plan each second and a fault every 12 s, the old planner missed 5 minutes on 3 retirements of 8, and 2 minutes on 5 shrinks of 8. The tests are `TestAPeerRetiresAmidConstantFaults` and `TestAPeerShrinksAmidConstantFaults`.
On those 8 seeds a retirement now takes 25 to 71 s, and a shrink 8 to 97.
In a soak of 450 s, before the last tuning, 3 of 4 retirements ended, in 48, 74 and 256 s. The fourth had run 165 s, a third of them in a partition. Three of the four shrinks that had their time fitted, and the other was 1% over.
A second soak, of 400 s, had 3 retirements end, in 44, 48 and 156 s. A fourth had not after 177 s: six releases failed, each on one to three of some 21 holders, mostly for a shard no longer owned.
A release could go on with those that confirm, which is not built. All four shrinks that had their time fitted.

**What failed.** A fixed 32 proofs for small shards sent slow holders 32 requests at once. Four spare places for a shrinking peer made more partial copies, and freed nothing sooner.

**A fault that this work brought.** The outside check's shrinking peer stayed over its capacity. One liar there keeps sound copies, and boasts of twice the tiles of other shards. The new bound on tiles made its summaries malformed
for proofs, while its neighbours found it sound and so declined to replace it. Proofs no longer apply that bound. A holder that passes audits and fails proofs on purpose can still keep a shard on a shrinking peer: only a retiring one can recruit past it.

**Cost.** Up to two more copies of a retiring peer's shards, which are surplus once it has gone.
