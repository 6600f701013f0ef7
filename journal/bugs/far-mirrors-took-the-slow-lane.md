# Far mirrors took the slow lane

**Found by** counting each peer's syncs by lane in `experiments/scale/calm`. Peers that owed 16 mirrors had filled one after a minute, on a core that was two thirds idle.

**Cause.** A mirror outside its shard's region meets only the two owners that it follows. The shard was weighed before that was allowed for, so it seemed scarce, and its work was ranked as a loss's.
Only routine work may take the bulk lane, so the mirror drew on the usual share: 16 KiB/s, or a shard in 160 s. A filled one also had its sources polled and audited as after a loss.

Among 128 peers most mirrors lie near the region and meet every owner, which is why the lane seemed to work. Among 2,000 most lie far out, and [a tenth](../the-tenth-measured.md) filled few.

**Fix.** A followed mirror's work is routine. **Test:** `TestAFollowedMirrorIsFilledInBulk`.
