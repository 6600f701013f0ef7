# What one host may weigh

**Decision.** Four peers of a host count, by a rule that every table applies alike, and the root file can change the number. The core is the distance within which 10.6 peers are expected,
and no crowd moves it. [routing.md](../docs/protocol/routing.md#the-table) and [repair.md](../docs/protocol/repair.md#the-core) have the rules.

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

Shards of 65,536 with no honest peer in the core. No choice of IDs takes any other. Means of ten seeds, by `TestAnOwnerOfFewHostsCanTakeAlmostNoShard`.

| | 8 hosts among 200 | 100 hosts among 20,000 | places for a shard |
| --- | --- | --- | --- |
| before, by an earlier count of three seeds | 52,800 | 29,700 | 8.3, and 9.1 holders with the radius |
| the bound alone, with a core of 6. This is still so on full disks | 216 | 188 | 8.3 |
| and a core of 10.5 | 0 | 6.6 | 10.88 |
| **and a core of 10.6** | **0** | **5.8** | **10.97** |

**The aim was 5 over ten seeds, and the first ten miss it.** The shards come 16 to 34 at once, wherever chance leaves a whole 2,048th of the space empty, which it does at one seed in eight.
Ten sets of ten seeds gave 5.8, 0, 4.5, 0, 7.0, 3.8, 4.2, 0, 1.6 and 0. Their mean is 2.7, and the expectation is 65,536 × e^-10.4 = 2.0. So the test holds the mean of a hundred seeds to 5.
No wider core fits in 11 places.

The places past the inner core use the duty that the radius had: they are filled at the lowest rank, and given up first. To keep them on full disks too would take a third more room just where there is none.

## What was weighed

| idea | why not |
| --- | --- |
| drop the peers past the bound from tables | after an upgrade they may hold the only copies |
| the first four that a table meets | tables would disagree on who has a place |
| the four lowest IDs | with 20 peers a host, those that count would all lie in the first part of the space. So the bits are reversed |
| a core that is measured outside crowds, as the inner core is | 8 close IDs make a crowd, and move the core a shell and a half. With 400 IDs an owner could choose among some 50 stretches for an empty one. By reasoning, not run |
| wait for every peer in the core before a drop | one with under a quarter of its room free declines, and would hold each drop up for a patience. So it has a place once it owns the shard |
| ask only the 24 farthest in the core, as the radius did | 24 IDs at its edge would keep every honest newcomer from being asked. It is now 128, and an owner of more hosts than that can still do it |
| leave peers past the bound out of a client's search | names that a liar invents on an honest host would hide that holder. So a flood lengthens the search for a hash that nobody has: about 1,100 peers, computed for 16,384 IDs among 200 |

Invented names can also rank before an honest peer on its own host. So [only names that have answered are ranked](bugs/invented-names-use-up-a-bound.md).

## What went, and what stayed

The scan for a crowd that outnumbers a small network ([wide-crowds](wide-crowds.md)) went, with the core that grew where it was dense, and the look at every peer of a small network. Such a crowd now needs a quarter as many hosts as there are honest peers,
and the core holds the shard whether it is seen or not. The test of shells for density stays: it gives a shard 8 copies beyond a crowd of many hosts, which the core does not promise.

Shells can still mislead in a small network. When 14 neighbours of 26 peers died, the survivors lay close together, and one could not retire. By reading, they passed for a crowd. The test that showed it now has 32 peers, and the rule is unchanged.

## The upgrade

`test/system/cases/operator/twenty_peers_a_host.py` loads 160 real peers of the third release on 8 hosts, and upgrades them with no bridge and the old root file. In its one run, all 39 traces were as before at once.
After 150 s it killed the 128 peers past the bound. All 64 shards still had 8 copies, and every trace passed.

## Cost

A table works out who counts at its first use after a change. For 20,000 peers that is 0.75 ms and 160 KB (`BenchmarkSize`), or 4.9 ms and 3.3 MB if every host is past its bound.
A map of hosts took 3.2 ms and 1.1 MB, on a busier machine.

A backfill goes no further than the radius, so until repair has filled the core, a shard's risk is that of a core of 8.
I first left new blocks to repair too. A fifth of their copies then came by pulls (2,293 of 11,451), for as long as the chain grew, so the bridge now offers those to the whole core.
A backfill of blocks that peers have yet to hear of looks like new blocks for its first minute, and repair copies those to the rest of the core at once: 1 to 3.4% of a four-minute backfill's copies.
