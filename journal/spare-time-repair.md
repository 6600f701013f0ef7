# A loss is urgent, and every other gap is spare-time work

**Decision.** Repair has one rule in place of the inferred mode "bridges are loading", its votes and its deadline. [The protocol](../docs/protocol/repair.md#a-loss-is-urgent) has it.
This replaces [backfill-and-repair](backfill-and-repair.md) and [overdue-copies](overdue-copies.md).

## The problem

A tenth of the full test, on 100 one-core machines, once loaded in 372 s. On the fifth release 90% of its blocks were stored after 1,273 s. The deadline of 7 minutes had fired on every peer at 420 s:
repair rose from 2 to 22 items a second a peer, and bridges fell from 14% of a core to 7%. The mode also [hid a loss](bugs/deaths-before-the-first-poll.md) for as long as a load lasted. 43 lines in 14 files of the planner asked about it.

## Options

| option | result |
| --- | --- |
| Delete only the deadline | 17 of 19 simulated load tests pass, but a gap then stays for as long as any backfill does, which can be days |
| Keep the deadline for peers with no queue | In an overloaded rehearsal they still repaired. Late replies miss most of a full core: here they showed in 3 to 55% of plans, by the half minute, and the kernel's waits in all |
| Any scarce shard is urgent, loss or not | Not built. In a load, six shards in ten look scarce by tallies that lag |
| A share of the wall time that jobs take | Not built. A sync on the internet is mostly round trips, so at 1/200 each small one would be followed by 100 s of rest, and no least rate could be stated |
| **A share in bytes, from 16 KiB/s to 16 MiB/s** | chosen. A slow machine carries 4 MB/s, so its twenty peers take 8% at the least share |

## What the rule needed

- **A recruit cannot see a loss.** It meets the holders only afterwards, and in a load their tallies always look scarce. So a nudge says whether it is spare-time work. The unmarked form is the urgent one, which the release before still reads.
- **Counts cannot show that no locator is scarce.** Five equal digests can. So after a loss a sync is urgent unless five live hosts claim the same, which makes an eighth copy spare-time work without counting.
- **A partner's summary is always behind.** Judged by the present, no owner of a growing shard is whole, and all lose their places. It is now judged by what it should have had when it last kept up.
- **Slow work needs long patience.** In a backfill a place is kept for 9 minutes or more at the least share, or each slow recruit would bring in another. A liar holds a place that long too.
- **A peer still knows that it is being filled.** That is its own fact. It leaves a difference to the bridge for a minute, and saves the cost of positions. The flag stays in summaries for `status`,
  and so that a peer which bridges pass over does not rebuild locators that are on their way.

## What went wrong

- The minute first ran from when two copies were last seen alike. Plans can be 90 s apart, so syncs began 3 s into a load.
- Handing a copy over was spare-time work at first. A peer over its capacity, amid faults on busy machines, then missed its 3 minutes. A copy that must go now counts as a loss, and that takes 31 and 113 s.
- A bundle that turned up on one host, among owners that never copy it, waited out their patiences, since no loss had been seen. Where every holder gives positions nothing is on its way, so scarcity there counts as a loss. A peer that bridges pass over then took a load's first writes for one, so what it has just pulled waits for a round of pings. That wait for all items made the rescue late.
  Such a loss at first owed a sync with each holder too. A stale summary on a growing chain then set off 5 needless listings, in 2 runs of 5 of `TestAGrowingTipIsLeftToTheBridge`.
- A sync first paid only 32 KB in advance, so six could start together and overdraw the share by 3 MB. It now pays for its first pull.
- With a minute for the bridge whatever the share, repair pulled 54% of a simulated load whose last copies came 3 minutes late. With 5 minutes at the least share that was 37%, and with 7 it is 28%. The wait lifts no limit when it ends.
- The long patience first applied whenever the share was low. On starved cores one shard then stayed at 7 copies for over 5 minutes in `blackbox faults`, with hardly anything to copy. Outside a backfill it now follows the shard's size, and that seed took 124 s.
- Each small sync was followed by two plans, and plans were 7% of the peers' processor time, against 2% for all their jobs. Starting several seconds' worth in one plan halved the plans, from 0.8 a second to 0.35.
- Peers announced their growth every 128 s exactly, so polls came in waves. That is now staggered.

## On real processes

`test/system/cases/backfill/load_on_full_cores.py`, with two cores of a shared machine for each build, at the same time. Each core has 20 peers, a bridge, and 6 or 12 busy loops. Each row is one run.

| build | blocks | all stored, s: the release; this | peers' CPU-s | pulled by repair, MB |
| --- | --- | --- | --- | --- |
| a plan for each sync; 2 or 0 loops | 3,000 | 48; 50 | 68; 68 | 0; 3 |
| the same, with all loops | 12,000 | 287; 337 | 206; 257 | 0; 12 |
| fewer plans; a gap still waits only a minute | 22,000 | 585; 596 | 426; 467 | 14, all after 420 s; 47, evenly |

With the final rule, no busy loops, and a peer killed 25 s into a load of 3,000 blocks, all were stored after 38 s and had 8 copies after 99.

So the rule costs a load some 5 to 10% of the peers' time, where the mode cost nothing until its deadline. Two bridges leave too little lag for that deadline to stall the release, so these runs do not show the stall or its cure.
That takes many machines. The simulation shows the bound that matters: on full cores no peer pulls more than its least share, however much it lacks.

## Left

- Only the puller's share limits a sync. A full source is protected by the rank of its replies, and by its pullers' seeing them late.
- Without Linux's `schedstat`, only late replies lower the share.
