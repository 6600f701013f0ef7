# `tally` called blocks stored that no live host had

**Found by** [a review](../review-of-slices.md).

**How it showed.** The holders of a bundle died after its slice had ended, and `tally` said "stored". On real processes, 2 runs of 10 ended with 9 and 5 blocks on no live host.
In simulation, five liars near a lost shard claimed whole copies, and a bridge exited with 0.

**Cause.** The tally asked no peer, so it believed for good what each slice had once seen. And a stocktake believed counts.

**Fix.** The sum of the slices is now called *placed*. Only a stocktake at that moment makes it *stored*, and the tally takes the same one as a bridge, over all shards. A count is believed once the peer has sent items that were drawn from it.
The median of the peers' counts is gone: five proved copies must have the greatest count, or the shard is listed.

| option | why not |
| --- | --- |
| have the tally take `status`'s census | It audits each peer once, so five liars that keep their own shards and claim one more nearly always pass. It also only samples locators, where the slices know their sum |
| a draw for each shard, from signers too | A lone bridge of 2,000 blocks with 16 shard bits would make half a million calls (computed). So the shards that a peer has signed for in this run share one draw, and the tally, which has no signers, draws from each |
| say which blocks are lost, and call the rest stored | Hosts that have lost a bundle have lost locators of any block |

**Cost.** A slice makes one audit of each of its 30 peers. The tally and a restarted bridge read about 10 KB from five hosts of each shard, which is 3 GB with 16 shard bits (computed).
With 12 peers on one busy machine and items in 60,350 shards, most with a few locators only, a tally took 47 s, 286 MB of memory and 567 MB of traffic. Amid the soak's liars and faults it took about 5 minutes. It has 64 audits under way, so distant peers would take an hour or two (computed).
The tally refuses the progress of a bridge with no slice, which counts no locators.

**Left.** A draw is a sample. Five liars of one shard that keep most of it, or add a little to their counts of locators, can hide the loss of as much.

**Tests.** `internal/bridge/stored_test.go`, and `backfill/slices_count_dead_signers.py`, whose operator now runs the slices again when the tally says so.
Of 14 runs of that, 12 ended with every block on a live host, and in 2 the set-up failed before the deaths. In 6 of the 12 the tally had the slices run again.
