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

## Amid steady faults

Testers, which were models, recorded loads in which 8 of 12 retirements had not ended after 6 to 10 minutes. In [the soak](../outside-check.md), none of 11 did, and 21 of 24 peers stayed over a lowered capacity.
I ran such a load with throwaway counters in the planner, and up to three peers retiring at once. One ended after 512 s, and three had not after 548 to 600.
They had passes from eight hosts or more for nearly every shard, and still fell back from 70 shards left to 115 with each fault.

| cause | fix |
| --- | --- |
| No proof began until every place had the shard, and some newcomer nearly always lacked it | 8 hosts that have it, or have passed, are enough |
| Only a plan starts a proof, four ran at once, and a plan came once a second | up to 32 run, while each is quick |
| A silent holder kept its place for 45 s, and somebody was nearly always silent | a copy that must go waits for nobody |
| All shards need their eight at one moment, and each replacement had to copy a hundred before the next fault | after one setback, each shard gets two spare hosts, which prove it too |
| A holder that had passed gave way to a newcomer, or went unwatched | it keeps the shard while the retiring peer says farewell, and is watched |
| A peer in the core never noticed that its nudger was retiring, and copied at leisure | it copies those shards next after the ones that are short of copies |
| One holder's failure made the whole shard rest for up to 45 s | only those who have been tried rest |
| A release that found a holder without one shard cancelled its passes for all | it names the shards |
| Each newcomer to the core that a proof had asked could hold the shard for 135 s. One whose count new blocks made whole now and then could do so for ever | only the core of the first proof must pass, and a lack of items costs the place after 135 s |

A pass is now also cancelled if the holder's positions lack a bundle, where new items could make up its count.

**Tests.** `TestAPeerRetiresAmidConstantFaults` and `TestAPeerShrinksAmidConstantFaults`. Without the fix, 3 retirements of 5 seeds had not ended after 5 minutes. With it they took 25 to 95 s.
The shrinks took over 2 minutes in 3 seeds of 5, and now in none. That test allows 3, and passes without the fix; the tests of `planner/witness_test.go` pin its rules.

**What failed.** With a fault each 12 s and a plan each second, the simulation took minutes to run, and retired in time without the fix. Its restarts are cleaner than real ones.
With all but the last row, the real load's retirements took 64 to 259 s, but one had not ended after 320: a bridge was filling the network, and newcomers kept arriving in its cores.

**That was not enough on starved cores.** The recorded load asks for six cores, and I ran it twice on four, which my other tests shared. While they had a little time to spare, retirements ended in 54, 98 and 208 s.
Once they were 93 to 100% busy, four had not ended after 600 s, three peers stayed over a lowered capacity, and repair itself left shards short of eight copies. I stopped both runs early, after 20 and 25 minutes.
One of those peers handed over about a shard a second. My guess is that slow proofs keep the window at four, and that a busy peer copies one shard for each plan.

**Cost.** Up to two more copies of a retiring peer's shards, which are surplus once it has gone. A peer that joins a core after the first proof may lack the shard when the copy goes; eight others have shown it.

## On starved cores

I ran the recorded load on two and three cores, with throwaway counters in the planner, and two more peers retiring at all times.

| what the counters showed | cause | fix |
| --- | --- | --- |
| A recruit made 15 syncs of 0.1 s in 15 s, with over 100 shards to fetch | For 45 s after any queue it ran one sync for each plan | Up to 29 run while each is quick |
| With that fixed, it was still behind on 214 of 222 shards, and a sync brought two items | Most syncs only checked other recruits' smaller copies, and went first | A known lack goes first. Waiting raises a shard's rank, so nothing starves |
| Recruits crept up by an item or two | In a load, any part passes for a whole copy | The fuller source goes first |
| 94 shards were due for a proof, and four ran | A proof took 3 to 5 s, and any over 2 s halved their number | The limit is 10 s, or a timeout. A large burst does not lengthen the life of a proof |
| For 3 minutes, a few shards waited though ten hosts had shown them | Holders in the core kept coming back with old or empty disks | One that had no place while the copy could have gone is not waited for again. A drop would have happened then |

| code | cores | extra retirements | those that ended | those that had not when I stopped the run |
| --- | --- | --- | --- | --- |
| before | 6, a third busy | no | 51 and 74 s | none, at 12 minutes |
| before | 2 | yes | four, in 137 to 216 s | four; the oldest was given up at 600 s |
| rows 1 and 4 | 2 | yes | 146 and 170 s | three, of up to 360 s |
| rows 1 and 4 | 3 | yes | five, in 55 to 298 s | four, of up to 300 s |
| rows 1 to 4 | 3 | yes | seven, in 50 to 167 s | four, of up to 570 s |
| all | 6, shared with my tests and 93% busy in the median | no | **all five, in 47 to 78 s** | it ran to its end |

The last run was the unchanged load, for 30 minutes on seed 1. Of 32,010 requests, 30,091 got the archive's answer and none a wrong one. One read of stored data was refused, in a partition with no holder in reach, apart from those of clients that were themselves under a fault.
The final walk made 3,363 reads of 1,345 blocks, and every item was on 9 disks or more. All five lowered capacities were met. The checker still failed it for memory, 15 times: peers took up to 68 MB.

On two cores, 110 reads of stored data were refused. Each had waited 7 s or more, with the cores at least 97% busy.

**Still open.** The harsher runs were not repeated with the last fix. In them, repair itself fills the cores: slow recruits are replaced by more, until most peers own nearly every shard.

**Why the simulation had missed it.** Its pause between plans was set to 4 s, and never took effect. It now does, and is 1 s, which is a real peer's longest. With a true 4 s, six cases of six failed before the first fix, and four after.

**Tests.** `TestAPeerCatchesUpOnManySmallShardsAtOnce` takes 16 s of its 40. Without the fix, 79 shards of 113 are left by then. The planner's own tests pin rows 2, 3 and 5. Row 4 has no test.

One version of the fix failed seed 2 of `TestHoursOfFaultsWithLongShardsAndDifferingTables`. In a partition, a tight peer declined a shard for which the checker saw room. The planner sets a quarter aside for code, and the checker does not.
Neither was changed, and the final version draws other days, so that can come back.

**Cost.** A busy peer gives repair more of its processor. What clients lose by that was not timed.
