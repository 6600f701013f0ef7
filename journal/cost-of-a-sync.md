# What a sync costs beyond the items that it lacks

**Decision.** Lists and pulls stay as they are. After a load, most of what repair sends is stored. Less traffic needs fewer copies to be made, or the same ones later.

## The problem

On 100 one-core machines, after the load, repair sent about 2.3 MB/s a machine, and finished syncs counted only 0.8 MB/s.
The guess was that the rest is listings of 40 kB each, or pulls of what the asker has.

**The guess was wrong, and so was the count.** It missed pulls that took under a second. A listing of locators has at most 64 entries, or 2.3 kB, unless it is of one block. So 37 a second are under 0.09 MB/s.

## Sent and stored

Figures are for a machine and a second. *Sent* is data packets of the background, mirror and backfill classes, all taken to be full.
The urgent class has scarce shards' pulls, and also listings, audits and others' traffic. *Stored* is the fall in free room, so drops lower it.

| run | machines | sent, MB | with the urgent class | stored, MB | stored over sent |
| --- | --- | --- | --- | --- | --- |
| `72d88f23` with a bolder share, a minute before the clients | 27 of 100 | 2.81 | 2.98 | 2.74 | 92 to 97% |
| `f4420821` with an earlier form of it, the load's tail | 100 | 1.43 | 1.64 | 1.24 | 76 to 87% |
| the same, as the clients begin | 100 | 1.01 | 1.19 | 0.77 | 65 to 76% |

The first row is no closed balance, since those machines may have received more than they sent. What is not stored was not divided among audits, showings, lost packets, broken syncs and repeated items.

In the first run's profiles, of the peers' processor time:

| work | share |
| --- | --- |
| receiving, checking and storing pulls | 15.8% |
| plans | 9.6% |
| answering pulls | 4.6% |
| answering showings | 3.0% |
| answering lists, audits' too | 1.4% |
| comparing | 1.3% |

## Where a sync does waste

Two real stores have 2,000 locators of 634 bytes, at random among 4,096 blocks. The table has the list calls, and the kB that the pulls would ask for, by their size in the store.

| the asker lacks | kB | **today: a part is pulled whole if the asker has under 64 KB of it** | under 16 KB | only if half of it is new | never |
| --- | --- | --- | --- | --- | --- |
| one | 1 | 2, 6 | 2, 6 | 3, 1 | 3, 1 |
| 1%, scattered | 13 | 14, 106 | 14, 106 | 33, 17 | 33, 17 |
| 5%, scattered | 63 | 16, 508 | 17, 483 | 103, 96 | 103, 96 |
| 30%, scattered | 380 | 1, 1,268 | 17, 1,200 | 218, 562 | 250, 515 |
| 5%, in four runs | 63 | 2, 246 | 5, 81 | 9, 68 | 13, 63 |
| 30%, in four runs | 360 | 1, 623 | 7, 393 | 6, 474 | 15, 360 |
| all | 1,268 | 1, 1,268 | 1, 1,268 | 1, 1,268 | 1, 1,268 |

Today's listings take 3 kB at most in these cases, and those of the last column 70 kB.
A scattered gap costs 3 to 8 times its bytes. With locators of 436 bytes a whole part falls under 64 KB, and a gap of 1% costs 80 times: 712 kB for 9.

But locators are only 18% of the bytes, and a repeated item is not checked or stored.
The cures ask for one list after another: 103 calls take 15 s at a round trip of 150 ms, and 218 outlast a sync's turn of 30 s. So none was taken.
If scattered gaps turn out to be common, the parts should be listed side by side first.

## To repeat it

`experiments/pullbytes/half-new.patch` applies to `ad47c50c`. It has the test, and the rule of "half of it is new" in `compare.go`. The other columns come from the test alone:

    git apply --include='*_test.go' experiments/pullbytes/half-new.patch
    go test ./internal/replica/holdings -run WhatASyncCosts -v
