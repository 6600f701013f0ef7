# Rescue during a backfill

**Decision.** Two holders leave out of their comparison only the items that have just arrived in freshly written blocks, so an old gap shows whatever else is being written.
A gap is left to the bridge until a peer dies, or until it has stood unchanged for 3 minutes. [The protocol](../docs/protocol/repair.md#while-bridges-write) has the rules.

## The problem

`blackbox rescue` [failed two runs in three](outside-check.md#a-rescue-that-failed). Counts of a whole shard could not tell an old gap from items in flight.

| option | outcome |
| --- | --- |
| Tallies of only the items held for 15 s | not built: the 15 s end at different times on two holders, so digests would always differ, and each difference costs listings |
| Tallies over settled ranges of blocks, from the store | not built: each poll would scan the index, and a coarse range would hide old items |
| A sync with every holder at each death | not built: it cannot say when to stop |
| **A log of arrivals in memory; both sides leave out arrivals in blocks that are fresh at either** | built. A liar that calls every block fresh hides nothing older than 45 s |

In a backfill of 4 minutes on 20 simulated peers, repair made 100 of 13,920 new copies before, and 0 after.

## When to act on a gap

Seeing a gap exactly was the easy part. On 20 machines with a core for 20 peers, a bridge lags by minutes and pings fail. Items a second for each machine, one run each:

| rule | |
| --- | --- |
| `b6ef0fa` | 1,600 to 1,750 |
| before this work | 310: first audits were 2.3 of a machine's 4 MB/s, and syncs 1.1 |
| audits only in turn; the five fullest owners sync after 15 s, unless replies are late | 1,100: lateness was often not seen |
| the same, with lateness remembered for 90 s, and no end to the wait | 1,550 |
| no use of lateness; any partner's silence of 10 s ends the wait | the load stopped after 90 s: one failed ping opened every shard |
| planner off | 1,750 |

So the rule has both: a death ends the wait, but an overloaded peer needs three silent holders of the shard, or one for 45 s. My wrong guess was that one mechanism would do.
**That was not enough on 100 machines** (`90a83bb`, before a rebase): fast machines stopped being overloaded, took the slowest for dead, and after 32 minutes 12% of blocks were stored.

## The drill

The slowest scarce shard, against a limit of 45 s, on a machine that other work kept full. The bridge's wait for its table, which ended the blocks on ten far hosts, is in all but the first.

| build | seed 470741898 | other seeds |
| --- | --- | --- |
| exact comparison | 30.9 s | |
| and audits in turn | 10.9 s | |
| and the wait for a death | 16.2 s | 10.7 s |
| and the rule for overload | 17.2 s | 15.3 s; **seed 102 failed**: 2 of 128 shards took 114 s and over 120 s |
| and the backoff for junk, on a quieter machine | | seed 102: 22.0 s |

The failure was not traced. One survivor had 110 of those lone copies. My guess is the rule for overload, which defers a shard unless its own holders are seen to die.

## The last holder's line

In the planners' simulation, 4 or 8 seeds each. The line needs 109 s for one shard. These changes were made together, and each row names the one that it was built to test.

| case | change | before | after |
| --- | --- | --- | --- |
| a slow holder among liars, 436 s of line | rank by the blocks sent, and sound pullers first | one copy after 17 min | two after 441 s |
| the same with one shard | | 154 to 195 s | 113 to 162 s |
| 4 recruits claim the shard and copy nothing | the holder goes by its own idle line | 28 to 72 s | 32 to 33 s |
| 7 do | | 123 to 132 s | 31 to 37 s |
| 7 holders trickle | an untried source counts as 100 kbit/s | 166 to 224 s | 133 to 150 s; a later build passed 154 s on 3 seeds of 8 |
| two fifths of the network die | none | 38 to 40 s | 39 to 40 s |

A batch that was taken on before the deaths showed still runs to its end: 41 s at 100 kbit/s.
Where two holders at 10 Mbit/s were left with 31 shards between them, one seed passed its limit of 71 s, which counts only lone copies; their lines need about that long.
Ranking a shard lower while another holder was sending it gained nothing, and was taken out.

## Smaller faults

- **Stale surplus lowered the measure of a whole copy** (seed 2045). Only owners set it now, if there are any. `status` had the same fault, and reported locators as lost.
- **A rebuild whose peer died** was not taken up, once the shard passed for whole. The locators that would make it pass are now stored last, together.
- **A sender of junk was tried again at once**, and kept a slow honest holder out of the salvage slots: 1,669 to 6,863 syncs in the test that now holds it.

## The long runs

| run | code | outcome |
| --- | --- | --- |
| 1,002 days, from seed 8001 | `90a83bb` | **4 failed**, with a shard at one copy: 8050, 8486, 8512 and 8876. Five copies took 8 s in the median and 60 s at most; 8 took 31 to 35 s and 4 min 5 s. Faults took the last copy of 197 items before repair was due, against 202 |
| those 4, and 2045 | with the backoff for junk | passed. A changed decision changes the day, so the test shows more |
| 60 days, from 9101 | the same | passed; 62 items were lost before repair was due, which is a higher rate. They were not traced |
| `long/twelve-hours` | `90a83bb` | passed: none of 2,000 blocks lost, 8 copies or more, and none of 473 answers wrong |

The median time to 8 copies was 19 s before this work. Its rise was not traced.
After a load among a fifth of liars, 100 and 160 simulated peers had 8 copies of all in 39, 65 and 118 s. The bridge gives first copies to liars that it has yet to check, and repair then replaces them.

## Left open

[Later work](partitions-and-floods.md) took up the first two of these, the median, and the short partition.

- With mirrors on, `TestAFullRegionSpillsIntoTheNext` counts 6 or 7 copies just after the load. Keeping a bridge's surplus from becoming a mirror did not cure it.
  Six other tests also fail with mirrors on, most of them by counting mirrors as growth, so `peertest` still has them off.
- In `-upkeep 5h` with mirrors, one shard stays at 7 owners, though five mirrors have it whole.
- Blocks that a rebuild could not read are not tried again if its peer then dies.
- Repair and `holdings` grew from 5,444 lines to about 5,900, with the changes to mirrors.

## A short partition copied too much

`TestAShortPartitionCopiesLittleAndLeavesTablesWhole/14` failed once in CI, with 1,542 items against a limit of 1,530, and once in 21 more runs. Without the rule that a whole holder goes by its own line,
21 runs ended at 1,461 or less. So I held that rule back until nine tenths of the sample had answered. None of 40 runs then failed, but three ended above 1,510: the tail
has another cause, and the change is not kept. The next guess is the sample, which leaves out a shard's holders, and so in a network of 40 can find three quarters alive on a side that has 26. That is open.

`TestSmallBundlesDoNotHideADripper` fails too, in 3 of 50 runs, on builds with and without the backoff from junk: the dripper pulls a few items after it should have been found out. [It had three causes](upkeep.md#the-dripper-that-still-pulled).
