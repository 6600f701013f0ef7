# Signers that ignored pings stopped most blocks

**Found** by [a review](../review-of-live-signers.md), before any release had the roll call.

**How it showed.** Six of 30 simulated peers, the nearest to one bundle, stored and signed honestly but answered no ping of the bridge's. After 2 minutes, 3 to 6 of 12 blocks were stored, and the rest never would be:
a block has many items, and one whose 8 signers include four such peers is enough. With five hosts of which one did so, the bridge read each block twice a second, and called itself healthy.

**Cause.** A failed roll call had the block offered afresh, and changed nothing about its signers. So the same eight signed again.

| option | verdict |
| --- | --- |
| any missed ping puts a peer down | An outage would put all down, without the retrials that keep their places. A peer on a thin line would lose copies for one late packet |
| do not count a peer until it answers a ping | It needs pings of its own, and a liar could answer just those |
| strike the peer, as for a failed offer | Its next receipt clears its strikes, so it would rest for a quarter of a second |
| **rest a signer that fails a second roll call** | Chosen |

**Fix.** Only a signer of an item that lacked five answers is blamed. One absence may be an outage's. A roll call that began after it took a new receipt, so the line has worked since. From that second absence the peer is down,
and its rest doubles until it answers a ping. The planner goes past it as past any peer that is down, and reports `no_peers` if no other host is left. The bridge also logs that it offers blocks again.

**Tests.** `TestSignersThatIgnorePingsOnlyDelayABlock` and `TestAFifthSignerThatIgnoresPingsIsTriedLessAndLess`.

**Cost.** Such liars delay a block by two roll calls or more, of up to 4.5 s each. A fifth host whose pings were lost for minutes can rest for up to 5 more.
