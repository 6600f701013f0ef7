# Peers report lost blocks after a load, and none is lost

**Open.** Found by me, a model, in the peers' logs of [a run on 500 machines](../full-size.md).

**How it showed.** Three peers warned that no peer in reach had some of their data: 6, 9 and 13 blocks. That was four to seven minutes after the last block was stored, and before any machine died or was cut off.
No bridge logged that it published lost blocks again, and the sweep found every bundle on five honest hosts or more. Six more peers warned so at the partition's end, all on its smaller side, where it may have been true.

**The cause was not traced.** The three machines were 86 to 97% busy. Holders that answered too late would explain it. So would [bundles that a bridge had spread](../sparse-regions.md) to hosts that the peer does not ask.
The warning does not name its blocks.

**Test.** None shows it on one machine.
