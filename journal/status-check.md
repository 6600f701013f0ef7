# What `status --check` can know

With the bridge dead, `status` said that all was well: the newest checkpoint that peers know stops too, and every block under it is stored.

| source of the age | why not, or why |
| --- | --- |
| a block's timestamp | Larchain's count from 2020, whatever the clock says |
| the archive node | whoever checks a network often has only the root file |
| waiting to see a new block | every check would take as long as the longest pause that it allows |
| asking peers (chosen) | a median resists liars; restarts make it too low, never too high |

A bridge stores blocks out of order, and repair is seldom idle, so one census can find gaps in a sound network. The check
looks twice and reports only the blocks and shards that were wrong both times. A sound network pays for that only when the first look finds something.

Crowds are judged by repair's rule, `placement.FindCrowds`, so that `status` calls safe what repair leaves alone. That rule has
false alarms after deaths that are not random. Killing all holders of one shard among 24 peers left 15 so lopsided that
another shard's holders counted as one, until repair copies it elsewhere.

A guess that was wrong: that `--block` on `b6ef0fa` would miss holders behind a crowd of 200. Its crawl went past its 192, and found them.

## The dashboard's count of copies

With 6 of 20 real peers away for 85 s, and a block a second, the count on those that stayed fell when the 6 returned. On a chain that stood still it did not, on any build.

| build | lowest count after the return |
| --- | --- |
| `b6ef0fa` | 4, and some peers stayed at 6 or under for 39 s |
| the repair planner | 5, and under 8 for the last 9 s that were watched |
| with displaced holders watched until the owners are whole | 6, for a second |

Stand-ins lost their places at once, and an unwatched copy does not count. What is left is true but brief: the stand-ins lack the blocks since the return, and the owners those before it,
so in a shard of three blocks neither is whole until a sync. The page therefore shows the best of its last four answers. The browser test allows 7 for the same reason.

The first rules that watched displaced holders made a rescue late, and were taken out. `TestTheCountHoldsUpWhenReplacedOwnersReturn` now shows the fault in the planner's
simulation, on 5 seeds of 8, and told why each further try fell short:

| a displaced holder is watched | lowest count | why |
| --- | --- | --- |
| never | 5 | |
| while some place has no copy that counts | 4 | a peer that returns first counts as whole, since the newest blocks are not compared yet. The stand-ins are let go just then |
| and for 45 s after, if it owns the shard | 7 | a stand-in soon calls its copy surplus, though it keeps it |
| and for 45 s after, whatever it calls its copy | 8 | but `TestAMirrorThatIsTheLastCopyIsRescued` failed on one seed, where peers that had nothing took each other for holders |
| **the same, only by an owner that has most of a shard that is not scarce** | **8** | every test of the simulation passes |

The browser test is no longer marked `todo`. It is a weak witness: it also passed once without the rule.
