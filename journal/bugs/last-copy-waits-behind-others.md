# A last copy waited behind work that could wait

| found by | how it showed | cause | fix |
| --- | --- | --- | --- |
| a model, by reading | A last copy did not move while its slow holder sent a long block that had 7 copies | Nothing took a line that was booked | The holder resets that reply, and its puller [goes on later](long-block-starts-over.md) |
| a tester, which is a model, on real processes | In a backfill, a returning holder's last copies had 5 after 82 and 106 s | Filling owners give no positions, so the shard did not look scarce. The holder waited 45 s, and refused pullers backed off for up to a minute | In a backfill it waits 27 s, and they ask every 4 s |
| the planners' simulation | All other owners turned deniers in a backfill, and 3 seeds of 80 missed the 45 s | They had passed audits before, so their pulls ranked first, and they passed nothing on | A peer that claims nothing 5 s after a nudge ranks as unproved |

**Cost.** More listings while a holder is busy in a backfill.

**Tests.** `TestALongBlockWithPlentyOfCopiesHoldsUpNoLastCopy` and `TestHowLongARestartedHolderWaits`.

## What is left

Each trickler has 5 s in one of two slots, since the slowest honest line needs that long to show itself. That stays part of `late-rescue`.
Rescues [among deniers](emptied-owners-in-a-load.md) and [from a slow holder](slow-last-holder-dies.md) have been mended since.
