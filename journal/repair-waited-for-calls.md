# Repair waited for its calls, and not for its copies

**Decision.** A recruit's nudge ranks with a loss, and calls cost a quarter of what they did. Places and mirrors go two at a time, or one with a rest on a full core. A plan assesses only the shards that a change concerns.

## The problem

With [places outside the share](places-outside-the-share.md), a peer of [the hard tenth](hard-tenth.md) repaired 27.5 items a second, and 31.2 in a second run. That is one shard in half a minute, where a sync takes a few seconds.
So most peers had nothing to copy, while 38 and 21 of 256 watched blocks ended short.

## Method

- **The rig** is `experiments/repaircost/rig`, with `probe.patch`, `BLOCKS=40` and `BURN=0.3`. It has 66 real peers of 140 MB, of which a sixth lie. 27% die, which leaves 24 on each of two cores. Half of the key space then has too little room.
  Each row is one run, from the same loaded folders, on a machine whose other cores had a load of 80 to 700.
- **The simulation** is `counts.patch`. `TestX` has 120 peers and three waves of deaths, and `TestY` the rig's shape on three seeds. All their peers wait for the processor, so the share is at its least. They count jobs, and have no processor.

## Where the time went

In the rig, copying fell from 70 to 15 items a second while 36% of blocks were still short. Peers with 70 MB free had been asked for nothing.

A holder had one call a second, and one in four seconds for routine calls. A nudge for the sixth to eighth copy was routine, and took its turn among the polls of some 30 lagging partners.
Past full peers, a walk needs a poll of each. It looks 32 ahead, so the one that mattered waited half a minute, and each of the others got an audit of a whole bundle.

## What each step gained

| the rig, each row with those above | % of blocks under 8 that serve, at 120; 180 s | five honest copies after | items a second, 0 to 180 s | for a CPU-second | p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| before | 47; 36 | 100 s | 35.5 | 2,020 | 152 / 579 |
| the window, narrower rests, and [the end of a backfill](bugs/a-backfill-kept-itself-going.md) | 43; 36 | 90 s | 34.2 | 2,067 | 155 / 598 |
| a recruit's nudge ranks with a loss | 41; 17 | 80 s | 39.0 | 2,011 | 161 / 606 |
| a call costs 4 kB, and 16 only in an overload or a backfill | 34; 2 | 80 s | 44.2 | 2,180 | 170 / 706 |
| fewer plans, nudges and audits, with changes to the transport and the store | 13; 1 | 60 s | 43.3 | 2,774 | 147 / 583 |

The last row's rate is lower because its work had ended: it was 54 up to 130 s. Its gain is not repair's alone.

| the simulation | before | after |
| --- | --- | --- |
| shards that a plan assesses after deaths, once a partner's change wakes only those that it concerns | 54% | 17% |
| `TestY`, 128 shards: short at 1, 2 and 3 minutes, summed, with that and the backfill's end | 336; 191; 58 | 273; 126; 14 |
| `TestY`, 256 shards: the same, with only the nudge's rank changed | 472; 199; 47 | 425; 15; 0 |
| calm plans and polls a second, 7 to 9 minutes after a load: with all that followed those first two steps | 0.51; 0.19 | 0.21; 0.06 |

- **The window** showed no gain by itself, since few peers had work queued. It replaces the mirrors' own share, and is what gives way: on a full core a peer rests for as long as its last copy took, for each copy past six. So of twenty peers on a core, those with scarce shards get the time. No other exact order exists between processes that do not know of each other.
- **Plans take no less of the rig's time,** 5.0% against 4.4. Each is a quarter shorter, but the pause after a plan is a multiple of its length, so more are made. On a tenth that pause is at its bound.
- **Spare copies are made whole,** in turns of 4 MB. Every holder polls and lists one that is half done. This was not timed by itself.
- **A peer whose places would overfill its disk proves its surplus at once.** While clients waited it had made one proof in 200 s. That was found by reading, and no run here had it.

`experiments/scale/collapse` ran with `REST_S=60`, on the build of the tenth below and on two later ones. At most 1% of requests met their deadline in any 10 s, and all recovered.

## On 100 machines

One hard tenth ran all of that on `e9183d03`, together with savings in the transport, the tables, the store and the load. Its cores were 4% slower.

| | before | after | target |
| --- | --- | --- | --- |
| watched blocks that end short, of 256; fewest copies | 21; 5 | **6; 6** | 13; 5 |
| items that a peer repairs in a second | 31.2 | 36.5 | 45 |
| p99 in the first two waves; the third, ms | 684; 764 | **787; 999** | |
| idle time after the deaths | 22% | **11%** | |
| peers' part of a core in the calm | 32.8% | 24.8% | 18% |
| the largest peer | 79 MB | **131 MB** | 96 MB |

In a usual tenth beside it, a peer had 3.7 mirrors and 1.1 due when the traffic began. The first hard tenth had 3.2 and 3.8.

So repair took the time that the savings had freed, and more. Three changes followed, which ran only in the simulation and on the collapse's rig:

- **A shard that has eight copies rests as soon as clients wait,** and not only on a full core. In the simulation such shards were a fifth of the bytes after deaths.
- **Calls have their old price on a full core.**
- **Looks at the hints are as frequent as before.** They are a quarter of the time in plans, and had been put 128 s apart while clients waited. But a peer that has just restarted chooses up to 190 mirrors, and that choice then stood for 150 to 200 s, against 70.

The largest peers were all on restarted machines, and why was not found. One lead is that a table of over 2,048 peers, the dead included, makes the grain four times as fine.

## What failed, and wrong guesses

- **Giving up an idle recruit's place after 45 s,** with a poll at the deadline ([patch](../experiments/repaircost/idle-recruits.patch)). The timeout is up to ten minutes, and was the first suspect. Short shards at 2 and 3 minutes were 20 and 0 against 15 and 0, and on tighter disks 215 and 50 against 188 and 24. No simulated liar there squatted.
- **That locators are dear.** In a sync, the bundles' replay is 45% of the time, the write 22% and reading code from the disk 12%. A shard's locators already come in one pull.
- **That copying had made the slowest traces slow.** The second earlier run had a p99 of 684 to 764 ms during the waves. Its 1,350 ms over the whole run came from three machines in the surge.
- **Deleting the rule that a dead mirror's successor does not wait.** It is 26 lines, and a test holds it.

## The burst after a load

It is spare copies and mirrors: a load leaves 58,600 items on a peer, and the region's sixteen hosts call for about half as many again. In the simulation, liars that the bridge had passed over copied more than all honest peers, since nobody can audit an empty one.
Spare copies stay in the share. At the load's own cost they need about 150 s of a whole core, and [boldness for them has failed](spare-time.md#the-first-cure) on a tenth. So a tenth's calm traffic still has them.

## What is left

The planner has 6,778 lines, against the release's 6,683. It has lost an account and two flags, and gained the rest's two times. The guesses at a shard's copies in a backfill are still there.

## What a review of the tests found

A reviewer (a model) planted 26 faults in these rules, and the planner's own tests caught 18. It did not run the simulations on them. Five more are caught now.
No test of the planner asserts that the bold share halves on a full core, that offers heed the spare copies' debt, or that a peer over its capacity is pressed.

A tester (a model) found by reading that the rest has no bound. A peer that is paused in a sync, on a full core, may then rest for three times the pause before it copies a shard that has seven copies or more. That was not run, and is not changed.

`TestHeavyShardsNeedLineTimeOnlyForLastCopies`, which is expected to fail, came to pass on its fixed seeds. Of 62 seeds 2 still fail, so it is not fixed, and it now has those too.
