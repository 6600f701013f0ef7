# The hard tenth

**Question,** written before the run. Peers now fill their places outside repair's share of the core, recruits obey the holder's count, and the bridge has a new check of what is stored. Each was timed on one machine only, and three earlier rules that passed there failed on a hundred. On 100 one-core machines, through a surge, a power loss, a partition and three waves of deaths, does the load keep its pace, does repair reach 45 items a second, and do clients keep their answers?

**Rule, fixed beforehand.** A stalled load, a collapse, a wrong answer or a loss drops the changes to repair. No slow machine is replaced.

## The run

[It](../experiments/scale/results/tenth-hard-partition) ran once, on `9ca56f20` with the changes to repair, and took 36 minutes and 60 core-hours. It has a tenth's weight and liars, and 780 s of traffic.
The traffic is five times as heavy from 120 to 150 s. A fifth of the machines lose power at 208 s, and are started again 20 s later. 30% are cut off from 280 to 311 s. A tenth die at each of 358, 478 and 598 s.
The release `a598475b` had one such run, without the partition.

**The changes pass that rule, but they are a trade.** Copies come back about twice as fast, and clients wait longer meanwhile. Of the targets below, only that for memory is met.

| | this run | the release | target |
| --- | --- | --- | --- |
| a core's speed, in signatures a second: load; traffic | 31,875; 31,034 | 32,504; 32,283 | |
| half of the slices stored; the last | 362 s; **514 s** | 340 s; 441 s, and 522 s in another tenth | 450 s |
| answers checked; wrong | 158,111; 0 | 157,304; 0 | 0 |
| blocks lost; final traces refused, of 280 | 0; 0 | 0; 0 | 0 |
| invalid responses; detected | 2,906; 2,906 | 2,952; 2,952 | all |
| items that a peer repairs in a second, from 360 to 780 s | **27.5** | 14.3 | 45 |
| watched blocks that end with under 8 copies, of 256 | **38** | 83 | 13 |
| the median repair that ended | 68 s | 97 s | |
| bundles on 4 honest hosts | 32 | 406 | |
| blocks with a locator whose shard is whole on 4 honest hosts | 4,062 | 28,049 | |
| blocks with an item that under 5 hosts are known to serve | **4,094** | not counted | 0 |
| refused outside the partition; of those, after the surge | **0.23%; 24** | 0.15%; 0 | 0.1%; 0 |
| warm p50 / p99 outside the partition | **261 / 1,590 ms** | 214 / 742 | 180 / 620 |
| peers' part of a core, in the traffic's first 120 s | **34%** | 26% | 18% |
| the largest peer | 85 MB | 109 MB | 96 MB |

Of the 4,094 blocks, 32 are counted exactly, by their bundles. The rest go by whole shards of locators, which can overstate.

## What clients paid

Waits are the medians of the 10 s windows' p50 and p99, in ms.

| seconds | | this run | the release | refused here |
| --- | --- | --- | --- | --- |
| 60 to 120 | calm | 198 / 535 | 196 / 539 | 0 |
| 120 to 170 | the surge, and 20 s after it | | | 324, of which 317 on one machine |
| 210 to 280 | after the power loss | 226 / 700 | 203 / 652 | 0 |
| 280 to 310 | the partition | 363 / 2,553 | none | 31 |
| 310 to 360 | healed | 288 / 912 | 207 / 655 | 0 |
| 360 to 600 | two waves of deaths | 296 / 1,025 | 217 / 701 | 0 |
| 600 to 780 | the third | 362 / 1,661 | 259 / 818 | 24, of which 18 on one machine |

- The release's refusals in the surge were on one machine too. See [full cores](bugs/full-cores-refuse-new-clients.md).
- Refusals ended with the partition. The waits had not come back when the first machines died, 48 s later.
- After the deaths, cores were 9% idle, against 21%. So little room is left to repair faster. In [two machines' profiles](../experiments/scale/results/tenth-hard-partition/profiles.txt), copying and checking items took a quarter of the peers' time. Packets, the collector and plans took nearly half.
- Repair stayed under 3 items a second until 95% of the bundles were stored. Its burst after the load reached 40, and was still at 14 in the traffic's first 120 s, against 6.5.
- After the last client it made 20 items a second, against 32. Fewer were missing, but the run does not show that this is why.

## The bridge's new check

99 bridges ended: half by 590 s and the last at 809 s, against 528 and 683 s for all 100. Three found items on under five hosts, and offered them again. 14 offered blocks again because too few signers answered.

**One bridge never ended.** Its slice was stored at 491 s. It reported 24 shards of locators short 452 s later, during the surge, and its state was `up_to_date` throughout.
It offered them again, and its last receipt came five minutes after that. By then the power loss and the deaths had taken sources away, which would explain the rest. Why its first answer took so long is unknown. This has not been reproduced on one machine.

## What the comparison cannot say

- No run had this build without the changes to repair. Other changes since the release may have a part in every figure.
- The partition came 48 s before the first deaths. It may have added work, and copies.
- The traffic began 294 s after the last slice was stored, against 383 s.
- The dead machines had their programs killed, and were not destroyed. Two machines wrote profiles. All wrote an early record 30 s before the traffic, and the survivors another just after it.
