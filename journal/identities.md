# What one host may weigh

**Decision.** Four peers of a host count, by a rule that every table applies alike, and the root file can change the number. The core is the distance within which 10.6 peers are expected,
and no crowd moves it. [routing.md](../docs/protocol/routing.md#the-table) and [repair.md](../docs/protocol/repair.md#the-region) have the rules.

## The problem

A table took 8 IDs a bucket from one host, which is 2,048 in all, and the network's size counted them. Spread evenly they are no crowd, so they shrank every radius, and were the nearest hosts to most keys.
By the placement rules, 8 hosts had every place at 52,800 of 65,536 shards among 200 honest hosts. No running network had shown it.

`test/workloads/aimed/sybils` does. It has 24 honest hosts, and 10 more with 15 peers each, which serve through the load and then deny everything. The bridge has stopped, and there are no mirrors.

| simulated, 200 blocks | seed 29 | seed 30 | seed 31 |
| --- | --- | --- | --- |
| before: blocks lost; blocks with a lost locator | 6; 35 | 13; 62 | 25; 123 |
| after | 0; 0 | 0; 0 | 0; 0 |

My first scenario, with 8 hosts of 40 peers among 40, lost nothing on three seeds. It had mirrors and a running bridge, which publishes lost blocks again. I did not separate those causes.

## What each change gains

Shards of 65,536 with no honest peer in the core. No choice of IDs takes any other. Means of ten seeds, by the tests in `placement/sybil_test.go` and `open_test.go`.

| | 8 hosts among 200 | 100 hosts among 20,000 | places for a shard |
| --- | --- | --- | --- |
| before, by an earlier count of three seeds | 52,800 | 29,700 | 8.3, and 9.1 holders with the radius |
| the bound alone, with a core of 6. This is still so on full disks | 216 | 190 | 8.3 |
| and a core of 10.5 | 0 | 6.6 | 10.88 |
| **and a core of 10.6** | **0** | **5.8** | **10.97** |

**The aim was 5 over ten seeds, and the first ten miss it.** The shards come 16 to 34 at once, wherever chance leaves a whole 2,048th of the space empty, which it does at one seed in eight.
Ten sets of ten seeds gave 5.8, 0, 4.5, 0, 7.0, 3.8, 4.2, 0, 1.6 and 0. Their mean is 2.7, and the expectation is 65,536 × e^-10.4 = 2.0.
The ten seeds are an open test. `experiments/coreshape` tried other shapes, on 200 seeds. Its count of places is 0.02 under the product's.

| core, in steps | places | first ten seeds | all 200 | tens over 5, of 20 |
| --- | --- | --- | --- | --- |
| **a ball of 10.6** | 10.95 | 5.8 | 2.4 | 3 |
| a ball of 10.63; of 11 | 10.97; 11.28 | 5.8; 4.1 | 2.4; 1.6 | 2; 0 |
| an interval of IDs: 9; 10.6 | 11.30; 12.21 | 12.3; 3.5 | 10.3; 2.6 | 20; 1 |
| a ball of 6, and half of the next peers, drawn for each shard, to 10 in all | 11.19 | 4.4 | 3.6 | 2 |
| the same with a ball of 8, to 10.4 | 11.02 | 4.9 | 2.5 | 0 |

None meets both limits. The last comes close, and further tuning might pass these seeds. But it takes as many shards in the long run, and only spreads them more evenly over seeds, so it was not built.
An owner can make an empty stretch look like any other, so a core that holds k honest peers on average has none at about e^-k of the shards, whatever its shape.

The places past the inner core use the duty that the radius had: they are filled at the lowest rank, and given up first. To keep them on full disks too would take a third more room just where there is none.
By the same bound, 8.3 places on full disks leave some 50 shards open to 8 hosts among 200, under any rule of distance. A ninth host for every shard would stop just 8 hosts, and not 9. So that is an open test too.

A second look found no rule either, by reasoning alone. Eight hosts with one ID each in an empty stretch are a table that honest hosts could make, so no rule can spend copies only under attack.

| idea | why not |
| --- | --- |
| an inner core of 7 | about 8.6 places, and it only divides the shards by e |
| the rest of the core yields at 96% full, and not 76% | disks that are 63% full at 8.3 places would fill to 83%, and full ones gain nothing |
| the eighth place goes to the farthest in the core | the owner puts an ID at the edge |
| it goes by a hash of shard and host, among the next few | the owner still wins its share of the draws |

The open test also asks the inner core for the limit of 5 among 20,000, which the whole core misses.

## What was weighed

| idea | why not |
| --- | --- |
| drop the peers past the bound from tables | after an upgrade they may hold the only copies |
| the first four that a table meets | tables would disagree on who has a place |
| the four lowest IDs | with 20 peers a host, those that count would all lie in the first part of the space. So the bits are reversed |
| a core that is measured outside crowds, as the inner core is | 8 close IDs make a crowd, and move the core a shell and a half. With 400 IDs an owner could choose among some 50 stretches for an empty one. By reasoning, not run |
| wait for every peer in the core before a drop | one with under a quarter of its room free declines, and would hold each drop up for a patience. So it has a place once it owns the shard |
| ask only the 24 farthest in the core, as the radius did | 24 IDs at its edge would keep every honest newcomer from being asked. It is now 128, [in turns](bugs/crowd-at-the-cores-edge.md) |
| leave peers past the bound out of a client's search | names that a liar invents on an honest host would hide that holder. So a flood lengthens the search for a hash that nobody has: about 1,100 peers, computed for 16,384 IDs among 200 |

Invented names can also rank before an honest peer on its own host. So [only names that have answered are ranked](bugs/invented-names-use-up-a-bound.md).

## What went, and what stayed

The core that grew where it was dense went. The test of shells for density stays: it gives a shard 8 copies beyond a crowd of many hosts, which the core does not promise.
The scan for a crowd that outnumbers a small network ([wide-crowds](wide-crowds.md)) went too, and came back: such a crowd needs only a quarter as many hosts as there are honest peers.

When 14 neighbours of 26 peers died, the 11 survivors lay in a quarter of the space and passed for a crowd, so no shard had places and one could not retire. Crowds that leave under 8 peers outside must now pass the higher bar that `status` uses.

## The upgrade

`test/system/cases/operator/twenty_peers_a_host.py` loads 160 real peers of the third release on 8 hosts, and upgrades them with no bridge and the old root file. In its one run, all 39 traces were as before at once.
After 150 s it killed the 128 peers past the bound. All 64 shards still had 8 copies, and every trace passed.

## Cost

A table works out who counts at its first use after a change. For 20,000 peers that is 0.75 ms and 160 KB (`BenchmarkSize`), or 4.9 ms and 3.3 MB if every host is past its bound.
A map of hosts took 3.2 ms and 1.1 MB, on a busier machine.

A backfill goes no further than the radius, so until repair has filled the core, a shard's risk is that of a core of 8.
I first left new blocks to repair too. A fifth of their copies then came by pulls (2,293 of 11,451), for as long as the chain grew, so the bridge now offers those to the whole core.
A backfill of blocks that peers had yet to hear of looked like new blocks for its first minute, and repair copied those to the rest of the core at once: 1 to 3.4% of a four-minute backfill's copies.
Peers now tell a backfill as the bridge does, by how far its blocks are behind the newest. That alone left 1.6 to 1.9%: a nudge from before the backfill let a peer pull at once for a minute. With such nudges void, none is copied.

With 11 holders, the loss of all of them takes half of the shards of a network of 24. Each of a bridge's two censuses then took 39 s, in searches for locators that nobody had, and publishing them again began after 103 s.
A census now searches for one locator of a shard that nobody claims, and the second ends after 73 s. My first guess, that the bridge doubted a census with so few peers, was wrong.
