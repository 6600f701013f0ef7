# Copies on tight disks

**Decision.** A peer with room takes a shard if it is among the nearest 88 hosts, and not 48. A bridge does not call an item stored on liars' receipts alone while
other peers are full. A small shard is proved with spot checks before it is dropped.

## The problem

At 500 real peers with `--tight`, some item had only 3 and 4 honest copies at the sweep (seeds 922 and 923), and 3 and 6 in a rerun at `96cc2d0`. Upkeep was 0.8 to 2 Mbit/s.

The runs below are simulated with `-tick 5ms`, `load_settle_s` 30 and `settle_s` 10, one run each:

    lab generate --variant hot --tight --blocks 3000 --duration 90s --clients 50 --rate 2

## The cause

The guess was a gridlock of parts in repair. That exists, but a census every 15 s showed that the copies were missing from the load's end: 137 items had one.

`--tight` offers 1.8 times what the copies need. But liars have a sixth of that, and of an honest peer's 17 MB, 1.7 is set aside or overhead and 0.9 is contracts. So about 1.2 times is left.
Identities fall unevenly, and in seed 922 two eighths of the space had under 40 honest peers each, for a mean of 52. Those filled, to the last peer.

By XOR, such an eighth is the nearest 45 or so peers to every shard in it. Only a few peers past it were among the nearest 48 hosts. The rest had room, but declined the bridge's items
and ignored nudges. With 100 or 200 peers there are at most 50 hosts, which is why the fault never showed there.

The bridge, out of peers, then counted the receipts of those that had failed spot checks. They had room, since they are sent little. **On seed 931 that lost five blocks:**
34 items were called stored, and no honest peer had them.

## What changed

- `05d4dc6`: 88 hosts, which is as far as a client searches. `TestAFullRegionSpillsIntoTheNext` could not finish its load before.
- `cce6246`: to drop a shard of one or two bundles, a peer read a whole bundle from each of 8 holders. Under 16 bundles it now compares 16 KiB from a random place with its own.
  The holders must still be sound by audits of whole bundles, and list every item. One that keeps only pieces fails those audits, and one that means harm can delete after either proof.
- `3bfd265`: where all 88 hosts are full, the load waits.

| seed | version | items under 5 served copies after the load | fewest honest copies at the sweep | upkeep, kbit/s |
| --- | --- | --- | --- | --- |
| 922 | `96cc2d0` | 1,091 | 1 | 905 |
| 922 | with 88 hosts | 0 | 6 | 1,683 |
| 922 | `cce6246` | 0 | 6 | 821 |
| 931 | `96cc2d0` | 929 | 0 | 802 |
| 931 | `cce6246` | 0 | 5 | 446 |
| 923 | `3bfd265` | 0 | 6 | 640 |
| 932 | `3bfd265` | 0 | 6 | 1,007 |

The sweep leaves out misrouters, whose copies repair rightly counts. With them, no item had under 7 at the last census of any run with the change.
The 1,683 and 1,007 include the first audits, since those loads counted as settled at once. The rows from `cce6246` on also have [smaller pulls](pull-bytes.md).

Seed 922 on real processes, at `cce6246`, ended with 6 copies. That machine was overloaded and 79% of requests were refused, so the run says nothing of latency or upkeep.

## A slow spill

The test of the spill gives its load two minutes, and failed about one run in 20: loads took from 77 s to just over two minutes. `844d048` raised the limit to five, which hid a fault in the bridge.

The bridge forgot which items a peer had been too full for. And any receipt made that peer reliable again, even one for a single item or for none. So the same items went back to it,
and circled among the full peers instead of moving outwards. One traced load made about 5,000 offers to 70 peers.

| change | load, simulated seconds | runs |
| --- | --- | --- |
| none | 83 to 101 | 4 |
| an empty receipt does not clear a peer's failures | 76 to 84 | 3 |
| a receipt that declines anything does not clear them, and an empty one adds one | 71 to 83 | 3 |
| no receipt clears them for 10 s after *full* | 71 to 79 | 3 |
| *full* counts as declining the items | 56 to 66 | 3 |
| **an item goes back to a peer that was full only for want of others** | 50 to 71, median 61 | 60 |

Counting *full* as declining is as quick, but an item that ran out of peers would not wait for those to recover, and would settle sooner for fewer or doubted receipts.
With the last row, such an item forgets the refusals first, so the rules for it are unchanged.

The limit is two minutes again. The test passed all 60 runs, on its one seed, 45. With 48 hosts it failed 3 of 3. The 500-peer runs above were not repeated.

## One full peer

If no peer passes a spot check, one that says "full" keeps an item from counting as stored. That stays. To the bridge, a liar that says so among honest peers that cannot be read
looks the same as one honest, full peer among liars, which is how seed 931 lost blocks.

| idea | why not |
| --- | --- |
| wait only if 5 hosts are full | with 4, liars' receipts alone would make an item stored |
| give up waiting after some minutes | disks stay full for longer than that |
| believe a peer that sends the right bytes too slowly | drippers would pass, and clients cannot read from those |

The wait ends when any signer passes, and the bridge keeps trying them. After two minutes in which none could be read, that took 32 s
(`TestOneFullPeerDelaysStoringOnlyUntilAnotherPassesItsSpotCheck`). A failing peer's rest is 5 minutes at most.

## What is left

- **Parts clear slowly.** Over 300 s of seed 922, the shards without 8 whole copies fell from 1,063 of 2,048 to 196 in 160 s. Five hosts then left, and it ended at 186.
  Most holders of such a shard have a part, so the median takes a part for the whole, and they have no room for the rest. A lost copy of the rest waits for room:
  10 items stayed at 6 copies for the last minute. Items that only far peers have cost a client up to three more rounds.
- **A bridge believed one or two drippers** in some of these loads, before the change and after. That leaves items at 7 copies until repair replaces them.
  The likely cause is a first spot check that draws a very small bundle.

Three ideas were rejected on paper:

| idea | why not |
| --- | --- |
| size a shard by its largest claim | one false claim would make every holder yield it |
| a holder yields every shard that it has no room to complete | nearly the whole region would move, into less room than it takes |
| keep the last tenth of a disk for the nearest shards | seed 922 had a quarter of the space with only 5% free, so the spill would pass 88 hosts |

Radius copies were 5% of the data, and are rare where peers are sparse.

## Earlier runs, on 100 peers

`lab generate --variant hot --tight --peers 100 --blocks 600 --clients 50 --rate 2 --duration 90s`, simulated with `load_settle_s` 30 and `settle_s` 10, on seeds 922 to 924:

| | upkeep, kbit/s | traffic begins after the load | fewest honest copies |
| --- | --- | --- | --- |
| `b083fb2` | 1,299, 390, 568 | 30 s | 6, 6, 7 |
| `70a2b3f` | 2,022, 793, 1,003 | 2 s | 6, 6, 7 |
| the same, if the bridge leaves the radius to repair | 804, 405, 451 | 30 s | 6, 6, 7 |

The second row is worse. The lab now finds the load settled at once, so the first audits and proofs fall in the measured time; they are about the size of the difference. How much
is due to radius copies on full disks was not separated.

Most of the traffic was reads for proofs: 8 bundles to drop a part of a shard that is often under 100 KB. Four in five proofs failed, after the reads. Those now wait until all 8 holders
have listed the items, and a failed proof backs off.

## A rerun of the outside check

`blackbox faults -mode tight -seed 179976496` once left 66 blocks on 6 or 7 hosts. One rerun, after mirrors had begun to take new items, had 8 copies of all 616 blocks in 86 s, and one late refusal on an overloaded machine.
A seed does not fix the peers' keys, so that closes nothing. The unproved guess: yielded parts cannot go until 8 owners are whole, and take the room that those need. [That was one of four causes](bugs/full-disks.md).
