# Owners that disagree about a crowd never came to rest

**Found by** a model that counted jobs in a simulation of 200 peers. On seed 7110, 22 honest peers lay where 11 are expected.

**Cause.** Each peer judges a crowd by its own estimate of the network's size, so peers can differ about a group near the threshold. An owner that sees a crowd gives its members no places, and nudges peers beyond it.
Those see no crowd, count eight nearer owners, and decline. When their time runs out, the owner goes on to farther ones. It never learns why they declined.

**Test.** `TestOwnersThatDisagreeAboutASybilClusterComeToRest`, in `internal/replica/repair/sim`, does not replay seed 7110. It builds a borderline group among 212 peers, and lowers some estimates by 6.
These figures are for one shard, on two seeds, with the test lengthened to seven hours.

| peers that see the crowd | nudges in the first hour | in each later hour | owners | peers that the first owner pings |
| --- | --- | --- | --- | --- |
| none | 0 | 0 | 22 to 23 | 21 to 22 |
| all | about 260 | 0 | 31 | 30 |
| three owners | about 6,700 | about 3,400 | 22 to 23 | all 211 |

The cost is traffic: the shard keeps its owners. Larger networks were not tried.

**Fix.** The refusals are the others' view. After eight, the owner keeps only the crowds that it would see with any estimate up to an eighth larger, as `status` does. That lasts until its own view has no crowd.
Liars can decline too. They then raise the bar by about two identities, and move a crowd's edge in by a ninth, which is how a peer with a larger table sees it anyway (`TestLiarsThatDeclinePlacesHideNoPlainSybilCluster`).

**A second cause.** One of the two seeds still had 18 nudges an hour. Owners asked a peer that had declined a place in the core again every 10 minutes, for ever, and each nudge has it watch, poll and audit them for a minute.
Every peer without ample room drew those too. It is now asked again only when its status shows more room or a restart, or the asker's radius has grown (`TestAPeerThatDeclinedASpareCopyIsAskedAgainOnlyOnceItHasRoom`).
If only its own estimate falls, its place stays empty until one of those happens, or an owner changes. The shard has eight copies meanwhile.

On the branch where this was first fixed, there was no nudge in the second hour on the 29 of seeds 1 to 30 that can have such a crowd.

| not built | why |
| --- | --- |
| another threshold | it would have borderline groups too |
| a nudge names the crowd, or its receiver uses a lower bar | a liar could then cause eight more copies at any borderline group |

**Left.** A holder that alone distrusts an owner for another reason, such as a failed audit, still asks ever farther peers, by the code. That was not tested.
