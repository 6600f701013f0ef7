# A read from a busy holder sometimes took over half a second

**Found by** the project's CI: `TestOtherHostsCannotKeepAHolderFromAClient` failed in its case of 3 hosts with 8 calls each at full speed. That was 3 runs of 71, and 1 of 74 at `ba63e99`.

**Cause,** from a trace of the uplink's tallies. After a cut the pace rose until the router's queue overflowed again, about every 3 s. A read then waited in that queue, and each lost piece cost it another 140 ms.

**Fix.** Once two callers' losses have shown that the link is the limit, its pace drops whenever all callers' pieces wait over 15 ms. The test is unchanged.

| a new client's read of 150 KB, in ms; each row adds to the last that was kept | reads | median | worst |
| --- | --- | --- | --- |
| before | 355 | 275 | 667 |
| drop by a sixteenth at 10 ms of queue | 300 | 178 | 441 |
| a new path's first round trip is no evidence | 400 | 177 | 326 |
| *rise slowly while no caller tells a round trip. Not kept: five other tests failed, and a long read took 16 s* | 500 | 178 | 421 |
| callers pull at least every 100 ms | 500 | 178 | 641 |
| rise faster after a cut that went too far; a path is new for 400 ms | 1,000 | 176 | 443 |
| drop in proportion, from 15 ms. At 10 a caller beside a slow one got 9.7 Mbit/s; it now gets 13.8, and had 11.8 | 1,200 | | 710 |
| time every reply's pieces, from the start | 1,200 | | **270** |

The last row was the real gap. Replies that began before the first cut told nothing, and later ones measured their least round trip through a full queue.

## A starved caller spoiled the estimate

On a full core, lines of 10 Mbit/s were taken for 3 to 5. `TestStarvedCallersDoNotTalkTheLinkDown` has eight callers that wait up to 400 ms for their processors.

| each row adds to the one before | mean estimate of that line, by seed |
| --- | --- |
| before | 401 on the first: packets that are read together seem to have come together |
| a caller measures by the kernel's times of arrival | 9.1, 9.4, 9.3, 9.2, 1.7 |
| only pieces that were sent since the last cut count toward the next | 6.4, 9.2, 9.3, 10.0, 9.6, 9.6 |
| a caller that reads late tells no round trip | 8.9 to 10.5 |

The third row at first [slowed a bridge on a slow line](slow-lines-after-transport-changes.md). Without that row, one seed has 6.2.
Leaving out pieces that were lost twice gave 9.9 to 10.4, but flooded a line of 100 kbit/s with eleven times its replies.
