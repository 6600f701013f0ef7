# A last copy waited behind work that could wait

| found by | how it showed | cause | fix |
| --- | --- | --- | --- |
| a model, by reading | A last copy did not move while its slow holder sent a long block that had 7 copies | Nothing took a line that was booked | The holder resets that reply, and its puller [goes on later](long-block-starts-over.md) |
| a tester, which is a model, on real processes | In a backfill, a returning holder's last copies had 5 after 82 and 106 s | Filling owners give no positions, so the shard did not look scarce. The holder waited 45 s, and refused pullers backed off for up to a minute | In a backfill it waits 27 s, and they ask every 4 s |
| the planners' simulation | All other owners turned deniers in a backfill, and 3 seeds of 80 missed the 45 s | They had passed audits before, so their pulls ranked first, and they passed nothing on | A peer that claims nothing 5 s after a nudge ranks as unproved |

**Cost.** More listings while a holder is busy in a backfill.

**Tests.** `TestALongBlockWithPlentyOfCopiesHoldsUpNoLastCopy` and `TestHowLongARestartedHolderWaits`.

## What is left

These are traced, and stay part of `late-rescue`.

- Among deniers, 2 seeds of 160 are still late. In the one that was traced, 13 of the 24 peers deny, and each round of recruits has its 10 s.
- A slow last holder is 20 to 40 s late on 4 seeds of 80. In each, its first batch went to a liar, and had to be sent again. The test takes that batch's 41 s only once.
- Each trickler has 5 s in one of two slots, since the slowest honest line needs that long to show itself.
