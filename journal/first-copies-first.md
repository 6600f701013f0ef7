# On a full host, first copies do not pause

**Decision.** Lots that lack a quorum skip a host's pauses. A bridge goes on with its last copies while they come at 0.5 MB/s, [within bounds](bugs/receipts-keep-a-bridge.md).
A peer's first patrol waits for its turn. [writing.md](../docs/protocol/writing.md#slow-peers) has the rules.

## The problem

A tenth stored its last block after 511, 560 and about 475 s, against a limit of 450, and [the same slices lagged each time](tenths-of-today.md#with-slices).

**The key space.** The run's peers follow from its seed, so their shares were worked out offline. A peer has 44 shards on average. In 12 of the 15 slices that were named as late in some run, the fifth-lightest holder of some shard has 60 or more.
That is so in 26 of all 100. Liars' places showed nothing, and only the peers of five slices can fill their disks.

**The queues.** The third run saved each bridge's queues every 5 s. Every source had been read by 100 s, and no bridge lacked memory. An offer of 2 MB took 5 s on average, and one that takes over 6 to 8 s halves its host's window.
So windows fell to either end. One peer that was owed 240 MB had taken 17 MB after 130 s, with a pause of 10 s after each offer, while other bridges had windows of 8. The window knows nothing of what waits.
When 90% of the bundles were stored, peers had made 7.4 copies of each item. Five hosts were also 2 to 8 times slower than the rest, and a fifth of all cores idled in the last 80 s.

## Options

`experiments/load/order.py` is a rough model with no failures and no slow start. Seeds 1 to 3:

| policy | half stored, s | all stored, s | copies left 110 s later, % |
| --- | --- | --- | --- |
| every offer waits for the window | 248, 257, 258 | 338, 346, 343 | 1.9, 2.4, 2.7 |
| no pauses at all | 249, 254, 250 | 340, 327, 347 | 1.6, 2.3, 2.4 |
| **one offer open for lots that lack a quorum** | 244, 248, 247 | 339, 327, 318 | 2.1, 2.7, 2.8 |
| two | 222, 222, 223 | 367, 308, 304 | 4.2, 5.7, 5.4 |
| two, and last copies count as slow from 4 s | 213, 218, 219 | 309, 299, 306 | 6.8, 8.6, 8.2 |

With the tenth's own key space, the first policy and "two" stored all at 351, 342 and 345 s, and at 291, 303 and 334.
Fairness alone gains little there. With two, first copies fill the host, so other bridges' last copies are slow, and pause. The last row would also pause those of any peer under 1 MB/s on an idle network.

**I chose two, and on 100 machines it was worse.** The model has no cost for a long queue. These are from the bridges' saved queues, one run each, on different machines. Repair also pulled 0.5 MB/s a machine in the second, so the loss is not all this rule's.

| | the window | two offers |
| --- | --- | --- |
| half of the slices had their quorums; 90%; all, s | 366; 452; 495 | 399; 500; 620 |
| MB/s signed for on a machine, in the middle | 11 | 9.7 |
| a bridge's open offers; the seconds that one took | 26; 5 | 38; 8 |
| warnings of a failed roll call | 45 | 239 |

So it is one offer, which leaves the queues about as long as they were. That has only the model's small gain behind it, and the peers that were seen to pause at the load's end while blocks waited for them.
A host whose last offer failed, or took over 20 s, keeps its pauses, and its open offers promise nothing.

The last slice of the second run was 90 s behind all others. Its own machine was some twenty times slower than the usual, and its bridge was still reading at 420 s. Only running that slice elsewhere cures that.

**The end.** The median bridge gave up after its 110 s, and left copies to repair, which makes them slowly and at a higher price. Now it ends only once receipts come slowly. The model then leaves 0.8% in place of 2.5, and the last bridge ends 230 to 320 s after all is stored.
On 100 machines it cost more: half of the bridges had not ended at 673 s, and a tenth at 881.
Waiting while over a third of a slice's peers are at work gained almost nothing, since the heavy peers are fewer than that.

On one machine, with 12 hosts on four cores, loads took 130 and 117 s before, and 84 and 112 with two offers. Other work shared the processor, and with so few hosts the windows stay wide, so that shows only that nothing broke.

## The first 15 seconds

Peers made 456 reads a second on each machine, before any had an item. I blamed searches for the item of epoch 0, and stopped those. The next run still had the reads, so that change is gone.
Each peer also began its patrol as soon as it heard of any block, with a search for a head that nobody had yet. That was found by reading, and the gain of putting it off has not been measured.

## Weighed, and left

| | why |
| --- | --- |
| no replay by the bridge | It took 3.5 s of a machine's 475. A wrong bundle would then reach the peers, who shun the bridge |
| no wait for the inner core | In the model, with two offers, all was stored at 298, 278 and 287 s. But an unseen crowd's five receipts could then store a block |
| fewer stand-ins | I blamed them for a tenth of all copies. The bridges spent almost nothing on them |
| a faster peer | In the middle of the load, replays were 11% of a core and the store 7%. The tunnels and the host took 44%, which follows the bytes |
