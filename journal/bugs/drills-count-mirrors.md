# Drills counted a mirror as a rescued copy

**Found by** reading the drills. `rescue -public`, `crush`, `largest` and `mirrors` counted copies in folders, where nothing marks a mirror.

**Fix.** Once the folders show 5 copies, each peer is asked for `mirror_shards`. A shard with 5 holders that keep none is settled. The others are left to
`tracewell status`, which counts no mirror and lists the scarce shards. One that it lists is timed until the start of the first look that does not.
So the time may be short by the few seconds that `status` takes to ask.

**Not taken.** Counting only the 8 nearest peers: after deaths a mirror is among those before it has noticed, and surplus beyond them does count.
Asking `status` about every shard: in a backfill, those that are being written look scarce.

**Still so.** Step 4 of `faults` counts what a peer can prove, and so a mirror too.
