# Repair in short partitions, with mirrors, and under a flood

**Decision.** A holder tells deaths from a partition by pings that it sends for that purpose, and not by what it remembers. A copy stops counting only once 8 owners
have it. A scarce shard's pull goes ahead of clients as often as it finds them on the line. [The protocol](../docs/protocol/repair.md#silence) has the rules.

Each cause below is from a log of every nudge, sync and change of state, with what the planner then believed. It was compiled in with `go test -overlay`.

## A short partition copied too much

`TestAShortPartitionCopiesLittleAndLeavesTablesWhole/14` cuts 14 of 40 peers off for 30 s, and allows 170 new items. It failed about 2 runs in 22.
[The guess](rescue-in-a-backfill.md#a-short-partition-copied-too-much) was that the sample of 32 peers leaves out too many. That was wrong: the sample was *stale*, at both ends.

- **At the heal,** silent peers answer one at a time. The sample was back to 3 missing of 30 while a shard's five holders had yet to be pinged, which reads as five deaths.
- **At the start,** peers that had answered in the last 11 s passed for live, and were not pinged again.

| the sample | runs | new items: the unavoidable 20 | most |
| --- | --- | --- | --- |
| membership's states, as they are now | 36 | 12 runs | 119 |
| the same, but a silence counts even when it has ended | 24 | 17 runs | **246** |
| **its own pings, every 10 s; the worst round counts** | 32 | 26 runs | 75 |

The second row mended the heal, and its one failure showed the start. Polls would have given fresh answers with no new job, but two lost polls cost a holder its place.
In the planners' simulation, a partition of 100 peers into halves was followed by 41 to 110 needless copies of shards; its test now allows 4.

The sample is also no longer *watched*, which had each of its 32 strangers polled and audited.

## With mirrors on

`peertest` had run without mirrors, and seven tests failed with them. Five counted mirrors as repair's copies, or left them alive when they killed an item's holders. Two faults were real.

| fault | cure | before | after |
| --- | --- | --- | --- |
| A peer that a bridge had written to relabelled the shard a mirror at once, if the hints named it. An item with 8 receipts then had 2 to 6 copies that counted | a copy that was owned or written to waits until 8 owners claim as much | `TestAFullRegionSpillsIntoTheNext` failed 3 runs of 3 | none of 4 |
| A mirror whose two sources fell silent began to walk. It dated its wait for the other owners from when it had first heard of the shard, so it kept no place, and nudged 8 peers | it walks as a newcomer does | 20 of 40 cut off: 170 new items, one run | 0 and 0 |

An earlier try at the first had been to keep a bridge's surplus from becoming a mirror. There are two ways into that state, and a write can also land after it.
A copy that is found on the disk at a start is exempt, or a restart would walk all 8 owners of every mirror.

A restart of every peer copies no durable item, but in 6 runs of 35 it moved one of about 27 mirrors, as a hint changed. Its test allows an eighth of them.
`TestSmallBundlesDoNotHideADripper`, which had failed 3 runs of 50, passed 150. Nothing was changed for it, and its cause is not known.

The second fault is probably part of what 20 real machines showed after a partition of 25 s: a peer's mirrors fell from 40 to 27, repair sent 2 Mbit/s for 40 s, and 20 peers took 70% of their one core.
**That is not shown to be cured.** A simulation of the same network, with half the blocks and no other deaths, sent 425 kbit/s over 90 s before these changes and 392 after. Its clients' p99 was 406 to 470 ms from 5 s after the heal on, both times, since computing takes no time there.
Copies are a small part of that. Among 120 honest peers, seven tenths of a partition's traffic is first audits, of the peers that a walk meets past the silent ones and of mirrors' new sources. That is about 350 KB a peer, once.
Putting them off until a peer is nudged was not built: a liar would then be found out only after it had begun to copy.

## A shard that stayed at 7 owners

It did not stay. The checker reports at once any dip that no fault explains, in the words that it has for a slow repair. The dip had lasted under a second.

Chance had put a crowd round the shard, whose edge moved whenever the network passed 160 peers. A holder then began to watch a peer again, and believed its old summary, in which it had been an owner,
until the poll came back. So the holder took itself for displaced. Nothing could be lost, since a drop needs a fresh proof. A summary now lapses with the watch, and `TestUpkeep` fails on a violation that it used to log.

## A flood starved the third to fifth copy

The outside check's `crush` drill was late in both of its runs, mostly with locators. The guess was that they queue behind bundles, which is true, but only makes them the last to be counted.
With 2 to 4 copies left, a pull ranked below clients. On a full line of 4 Mbit/s it shared a fifth with every recruit's first audit, and 150 KB took 26 s.

`TestScarceShardsAreRescuedOverLinesThatClientsFill` has 48 simulated peers and 8 greedy hosts. Seconds until every scarce item had 5 copies, on seeds 1 to 8, against a limit of 45:

| such a pull ranks | |
| --- | --- |
| below clients | 39, 21, **48**, **48**, 30, **51**, 18, 21 |
| the same, with a class for greedy hosts below it | 45, 21, 36, 45, 30, **48**, 18, 27 |
| above clients, always | 24, 15, 18, 21, 18, 27, 15, 18 |
| **above them if a client's reply is waiting when it is admitted** | 24, 18, 15, 18, 18, 27, 15, 18 |

"Always" would leave clients a fifth of nearly every line after a mass death, when one shard in 18 is scarce. The last row needs no threshold: a pull meets a client as often as clients fill the line.
What either costs clients was not measured.

## The median time to 8 copies

It had seemed to rise from 19 s to between 31 and 35. The times have two humps: under 20 s, for a repair that need not wait, and 50 to 60 s, for one that keeps a silent peer's place.
At `852d6f0`, 43% took over 40 s, and one in 50 lay between 20 and 40. So a few repairs in a hundred move the median across the gap. The simulation now gives the mean too, which was 29 s then.
