# Two liars made a last copy wait for the share

**Found by** a review of [the one bound](../one-bound-for-repair.md), in the simulation: 36 peers at the least share. All but three holders of a shard die, and two of those deliver nothing.

**Causes.** Only one or two copies pass the share, and the count believed too much.

- A holder that had stalled a sync still counted. Its audit waited behind the syncs, or was excused for the overload.
- An overloaded peer counted a holder that missed polls or audits as merely late, without end. It did so too for the dead, once its table had dropped them.
- Likewise without end, an overloaded peer went on suspecting a partition that had healed, for as long as holders came and went. That was found by reading.

**Fix.** At a low share, once deaths leave under five even with the late ones, only holders that deliver count. Lateness excuses for 5 minutes, and a healing partition for 3.

Seconds until five honest hosts have a shard of 16 MB, on each seed:

| the liars | before | after |
| --- | --- | --- |
| stall, on full cores | over 600, 261, 573 | 67, 268, 39, 34, 43, 47 |
| stall, while others answer in time | 110, 76, 133 | 95, 35, 56, 32, 45, 64 |
| answer only pings, on full cores | 370, 259, 145 | 60, 30, 37, 29 |

With 4 MB the first row took 76 to 211 s, and 26 to 104 s before the bound.

**What is left.** In the run of 268 s three copies were there after 36 s. The two liars then made five, and their late audits were excused. That is part of `late-rescue`.
In 1 run of 40 with 4 MB the third copy came only after 59 s, and in 9 the fifth took over 45. Having recruits try every holder changed little.
Having each holder audit the others at such a loss was no better: four of ten runs took over three minutes, against one.
Three honest copies stay under the share by design: 16 MB reached five hosts in 250 to 350 s.

**Tried, and taken back.** Recruits know who has stalled, but use that only to begin the haste. So for a minute after the loss, only holders that deliver were counted while it lasted.
With stallers, the fifth copy of 4 MB then took over 45 s in 3 runs of 80 and 53 s at worst, against 9 of 32 and 269 s.
But a build with that rule failed both its runs of [the collapse's rig](../the-collapse.md), with up to 33% of requests at their deadline after the heal. The build had other changes too.
By reading, holders that come back from a partition have all let a sync down, so their return no longer ended the haste.

**What held.** Up to eight peers that call every loss grave, every 5 s, put no rescue past 45 s. Four of them raised a peer's calls from 0.2 to about 3 a second.

**Tests.** `TestTwoLiarsDoNotMakeALastCopyWaitForTheShare`, `TestWhichShardIsDownToItsLastCopies`, `TestAHealedPartitionIsNotSuspectedForGood`.

**Later.** Once [places were filled outside the share](../places-outside-the-share.md), no case of 264 was under five copies at 45 s. The count of stalling hosts was deleted, and the first test became `TestOnBusyCoresTwoLiarsAreNotTwoOfTheFive`, which asks for five.
