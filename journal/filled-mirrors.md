# Mirrors beside the region, listed once they are filled

**Decision.** Mirrors stay, at every level: beside [the region of 16](region.md) they still take a third off the p99. A hint says that its peer is *filling*, and clients then leave its mirrors out.
A new network begins its mirrors sooner. The routine audits of mirrors, the check for peers that keep none, and the early start of a successor were deleted, and [a review put them back](review-of-mirrors-and-cost.md).

## What mirrors still gain

    cd experiments && go run ./readpath -peers 2000 -clients 500 -seed 1 -level 6

| p50 / p99 in ms, modelled | seed 1 | seed 2 |
| --- | --- | --- |
| *roomy disks, with the region* | | |
| no mirrors | 158 / 445 | 155 / 439 |
| a site's first copy (level 6) | 155 / 365 | 154 / 395 |
| and its second, near the shard (7) | 154 / 315 | 152 / 327 |
| **all (8)** | **153 / 295** | **151 / 303** |
| *full disks, with eight copies* | | |
| no mirrors | 166 / 530 | 163 / 502 |
| first copies within 20 peers (3) | 161 / 485 | 160 / 466 |
| all first copies (6) | 160 / 471 | 159 / 425 |

I had hoped to delete the second and third copies, and the levels above 6 with them. They gain 70 to 90 ms, as much as the first ones, so they stay. `--no-mirrors` is the region alone.
On full disks the first copies gain 60 to 77 ms, and the region's eight further copies 63 to 85. So first copies get their room before spare ones.

That order was checked after a simulated real load of 100 peers and 500 blocks, on disks of 14 to 21 MB, which ended 64% full. 92% of the peers offered a level, none the highest, and 8% had room for their spare copies.
The lab counted 10.1 copies and **0.0 mirrors**, with none due. A first mirror that lies in its shard's region is owned, and so counts as a copy; among 25 hosts nearly all do. The p99 was 365 ms.
22 of the slowest 27 had no near holder, and as many were in `south`, whose peers have room for only a part of the chain.

## The young network's tail

In the fifth release, 29 of the slowest 62 traces had no near holder, and 25 did not ask it first. A new network's peers offered mirrors 45 s after their start, and then waited 45 s more before they copied any.
Clients were sent to them throughout. At real weight that lasts for as long as the fill, which can be an hour.

| p99 in ms, modelled as above | eight copies | the region |
| --- | --- | --- |
| mirrors are listed, and empty ([the patch](../experiments/mirrors/empty.patch)) | 631, 640 | 529, 539 |
| they are not listed | 530, 502 | 445, 439 |

The level could not say so. A peer that hid its level until it was filled would look absent to its neighbours too, and each would copy all that its site lacks. So the level is now told at once, and the top bit of the height says *filling*. Heights end at 126 ms.

    tracewell lab generate --out w --seed 101 --peers 200 --blocks 200 --clients 1500 --rate 120 --duration 50s --settle 1s

These are simulated with a real load and `load_settle_s` 60, one run each. Seed 102 had 1,200 clients and a rate of 140. A p99 moves by about 15 ms.

| p99 of warm traces; of first ones | seed 101 | seed 102 |
| --- | --- | --- |
| the fifth release | 460; 595 | 599; 792 |
| the region | 351; 552 | 548; 778 |
| and mirrors begin after an eighth of the peer's age, not 45 s | 333; 395 | 446; 583 |
| and none is listed until 15 in 16 of its peer's are filled | 353; 390 | 485; 625 |
| **or until three quarters are, with a site's only copies filled first** | | **458; 570** |

**Wrong guess.** I expected the flag to be the gain here. It is the earlier start. These mirrors fill in 20 s, and the flag is for a whole peer, so at 15 in 16 it hid many that were there: 24 of the slowest 35 then passed over a near holder.
A client also keeps that hint for as long as its table. By the two tables above, an empty mirror that is listed costs about 90 ms and a filled one that is hidden about 140. So the flag is set at half empty, and cleared at a quarter.
It costs the young network about 10 ms, within the noise, for 90 to 120 after a large load. No run at that weight has confirmed it.

On seed 102, no trace of the slowest 1% now lacks a near holder. 39 of 47 are in `asia`, mostly behind near holders with 10 Mbit/s. The lab limits no line before the traffic, so 79% of uplink hints begin too high.

## What was deleted

All four are back. Commit `a566e98c` has the product without them.

| | why |
| --- | --- |
| an audit of one partner's mirrors every 90 s | 1.5 to 2 kbit/s for each peer. A liar that passed it could still stall every client, as `sly` does. Mirrors are still audited after a pull of them fails, so a false claim cannot stand |
| marking a peer that keeps few of its mirrors | the same. It also made each peer work out its neighbours' mirrors |
| a successor that does not wait 45 s | it had taken listed mirrors that are empty from 0.29% to 0.08%, where 1% are dead, for a second pass of the rule |
| a level that rises only once it is filled | the flag does that. A newcomer's shards now have one listed mirror less while it fills |

Choosing mirrors was 12% of a busy peer. A look at the hints now comes every 45 s at most, not 10, ignores the flags that change most, and allocates nothing for a shard that is ruled out.
The old looks had made 7% of a peer's garbage in a load on one-core machines. In a profile of 64 real peers under traffic, looks now take 1.4%.
