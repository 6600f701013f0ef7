# Rescues on seeds that they were not built on

**Decision.** A holder's line is ranked by what is known now, and is booked for all that a pull will draw. A recruit keeps its place only while that line has something as scarce to send.
`status` reports only the crowds that holders see too. [The protocol](../docs/protocol/repair.md#rank) has the rules.

The rescue tests of the planners' simulation ran on 4 to 16 seeds. With `-repeat 10` or more, three of them failed about one seed in ten to twenty-five.

## A slow line sent a batch twice

`TestTricklersDoNotHoldUpASlowLastHolder` has one holder at 100 kbit/s, and seven that trickle. In every failure the holder had sent some batch twice, which costs 41 s.
It took the first pull while it still counted 4 to 8 copies, and kept its line at that rank. When the batch ended it knew of one copy, so a second pull of the same items outranked the line.
My first guess was the recruits, which count each other's parts as whole copies and so see up to 16. They do, but the holder's count decides.

| each on top of the last, 320 seeds | failures | mean time to spare |
| --- | --- | --- |
| before | 12 | 44 s, in the runs that passed |
| the last pull is ranked again when a later one shows fewer copies | 1 | 56 s |
| at four copies, items that were sent rank behind those that were not | 0 | 58 s; the least is 2 s |

`TestASlowLastHolderSendsEachItemOnce` gained 9 s in the mean of 80 seeds. A batch still goes twice if it ends before audits have found any trickler out.

## Recruits that copy nothing

With seven such recruits, 4 of 40 seeds missed the 45 s. They keep their places while the holder's line is busy, and any scarce shard's pull counted as that.

| each on top of the last, 100 seeds | failures |
| --- | --- |
| one that has run out of time gets no more when the line is next used | 6 |
| only a shard that is as scarce counts as using it | **2**, with 4 copies at the limit |
| not kept: a nudged peer gives way to no partial owner of a shard that looks scarce | 0 |

In the last two failures the liars also show a backfill, so an honest recruit leaves the choice of holders to the bridge. The third row would have every false death in a large load start a copy,
and [such loads have stalled on less](rescue-in-a-backfill.md#when-to-act-on-a-gap). The test now has 16 seeds; those two are 20 and 91.

**Heavy shards** miss their test's limit on 2 or 3 seeds of 40, before and after. In the one that was traced, three survivors shared some 30 shards of 4 MB, and their lines were full from the moment that the deaths showed.
The limit allows only for lone copies. Nothing was changed.

## A block that is nearly all code

The outside check's `largest` drill took 57 s from one copy to five, where 50 are allowed. A pull's reply only names its blobs, so the holder booked a few KB, and seven pullers then shared its line for 12 MB each.
It now books the named blobs too. If the puller has them, pulls of a worse rank wait that long for nothing, once for each shard. Booking them as they are asked for would let a liar hold the line by asking slowly.

| 20 simulated peers at 20 Mbit/s | five copies |
| --- | --- |
| before, 3 runs | 1 or 2 copies at the limit of 50 s |
| after, 12 runs | 30 to 43 s |

An item is passed on only when it is whole, so five copies take three rounds. Blobs come 128 KB to a round trip, which used about half of that line. **At 10 Mbit/s three runs had 3 or 4 copies at the limit of 55 s.**

## `status` counted fewer copies than repair

[`routers`](outside-check.md#what-they-found) showed a shard at 7 for minutes, and `crowds` two shards on one host for good. The disks had 8 or more. Both sides use one test for a crowd, but not on one table:
holders look at 160 peers, and still list some that have left. Near the bar their verdicts differ, and a crowd's edge moves with the size. `status` then counts as one the hosts that repair counts as eight.
That is shown in a model; the two runs' keys were not put through it.

Taking the holders' word would let a crowd deny itself. So `status` now tries six views, and a crowd must be in all. Of 2,000 points near a crowd of 40, with a twelfth more listed than alive, these have a place in dispute:

| peers | one view | three | six |
| --- | --- | --- | --- |
| 125 | 953 | 108 | 28 |
| 160 | 977 | 76 | 4 |
| 500 | 896 | 70 | 6 |

## A new peer that took no copy

[One of 8 peers](upkeep.md#the-dripper-that-still-pulled) once had nothing after 2 minutes. That came back in 4 of 8,000 starts. A stranger's one dial had been lost, and the peer had called that stranger by the next round.
It could not tell that from a router, and kept quiet for 130 s. Before its first verdict a peer now asks at once for a missed dial again. `TestALostDialIsNotTakenForARouter` failed 32 runs of 40 before, and none of 400 after.

## Rebuilt locators

**One liar could stop a rebuild for good,** as the outside check's `locators` drill showed in 2 shards of 4: only the nearest peer looked for losses. To take the nearest that passes audits would not do, since a peer can pass and never rebuild.
Now all of the 8 nearest and of the radius look, each a search later than the one before. On a short chain the first has finished by then. On a long one they all read it, at 2 Mbit/s each; no test of progress was built, since a liar could pass it slowly.

A rebuild of 18 million blocks takes three days, and the next peer began again at the newest. At 15% churn an hour none would have reached the old blocks. It now goes on from the oldest locator that the shard has.

**Blocks that stay unreadable for a whole rebuild are still forgotten if all who made it then die.** That takes the loss of a shard, an outage of every holder of another, and those deaths. To keep the shard thin until they return would hide
five standard deviations of its locators for as long as any block is lost. To hand the list on needs a message by which strangers could order reads. Neither was built.

## A mirror's idle listing

`TestAGrowingTipIsLeftToTheBridge` began to fail, in 7 runs of 120, when a change to the bridge moved its timing. A mirror had synced from a source with the new bundles and not yet the locators, and listed those in vain.
It now skips a kind of which its source has fewer: 0 of 120. Two more of the first 120 failed another way, which is left: the bridge made extra copies at its start, and the owners listed them.

## In a backfill

`blackbox rescue` ran 30 times at `1575206` and just after, on 11 cores of a machine at a load of 30 to 265. All but three runs had a build that logs each planner's beliefs. No answer was refused or wrong in those three.

| the slowest shard had 5 copies in | runs |
| --- | --- |
| 13 to 31 s | 25 |
| **49 to 54 s** | 4 |
| **over 120 s**, for one shard of 64, on seed 459525036 | 1, without the log; five more runs of that seed took 15 to 54 s |

One late run was traced. Seven hosts had the shard 22 s after the deaths, and the drill counted four. The other three had neither passed an audit nor failed one after 45 s, so they kept their places, and the shard did not look scarce.
The eighth place was a denier's, which then has 45 s. By the code, a peer that is filling is excused four slow audits in a row, and that is the likely cause.

**This is open.** The next step is to excuse no peer that has never passed, while a shard has lost holders. It must be tried on a large load first, where honest peers are slow too.

## The long runs

| run | code | outcome |
| --- | --- | --- |
| 400 days, from seed 20001 | `eaef0ae` | passed; faults took the last copy of 75 items before repair was due |
| 1,000 days, from 30001 | `5a29cc7`, whose planner makes today's decisions | **passed.** Five copies took 8 s in the median, 39 s at the 99th percentile and 56 s at most; 8 took 29 s, 105 s and 239 s. Faults took 284 items; they were not traced. 150 minutes of CPU |
| `-upkeep 5h`, with mirrors | the same | passed for both shapes of churn: no shard stayed at 7 |
| `long/twelve-hours` | `eaef0ae` | passed: none of 2,000 blocks lost, 8 copies or more, and none of 473 answers wrong or refused. 72 minutes on 3 or 4 cores of a busy machine |
| the same | `f6a5cc8` | stopped after 4 h 20 min of the 12, for lack of time |

That second run had 167,000 items on disks after three hours, against 140,000. It was not traced. The transport's breaker never tripped in 20 minutes of a third.
In two pairs of runs of 100 peers, both builds had 8.3 or 8.4 durable copies and the same upkeep, and 0.9 to 4.2 mirrors, so mirrors are my guess.

The choice of mirrors is 30% of the twelve hours' CPU, and a fortieth of a percent of a core for each peer. It was left alone.
