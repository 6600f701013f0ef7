# Four shards' locators ended on four honest hosts

**Open.** Found by me, a model, in [a run on 500 machines](../full-size.md), five minutes after a tenth of them had died. The target is five copies. Nothing was lost.

**How it showed.** Of 32,768 shards, 4 had all of their locators on only four honest hosts, and 343 on five. 6,753 blocks have a locator in those four. Every bundle had five or more, and 3,387 just five.

| shard | locators | further honest hosts had |
| --- | --- | --- |
| 15,376 | 1,733 | none |
| 20,663 | 1,720 | 1,461, 1,461, 1,315, 1,030 and 271 |
| 26,542 | 1,709 | 1,644, 1,596, 768 and five smaller parts |
| 26,923 | 1,623 | 1,506 |

So the count is exact for the first and the last. In the other two, each single locator may have five. Liars that do serve are not counted.

**The likely cause** is slow repair. From the deaths to the traffic's end a peer repaired 7.7 items a second, against a target of 45, while 30% of the cores' time was idle. 26 of 54 watched blocks never got back to eight copies.
Three of the four shards were being filled, or had been left in part. The record does not say who held these shards before the deaths, nor how many liars still do.

**Test.** None shows it on one machine.
