# In an upgrade, pages kept new blocks off every earlier peer

**Found by** a tester, which was a model, by following the manual. With the bridge and two of ten peers upgraded, no new block was stored.

**Cause.** A peer from before the index takes a page for junk. It rejects the whole offer, and tells its sender "busy" for 30 s. The bridge marked it down for every kind of item, and the waiting tiles failed each trial.

**Fix.** Before its first page or tile, a peer is sent a read of it. One that resets the call is offered none for a minute, and keeps its standing. If too few are left for the index, the bridge says how many must be upgraded.

**What would not do.** A standing for each kind of item still needs trials with pages, and each of those has the bridge shunned for 30 s.

**Since removed,** with its test: peers are now [upgraded before bridges](../old-programs.md).

**Cost.** One call to each peer in a bridge's life, and one a minute to each earlier peer while pages wait.

**Left.** With five to seven upgraded hosts, pages settle on those, and repair makes the other copies later. Among partners, pages that wait for five upgraded hosts take room that the backfill of blocks shares.
