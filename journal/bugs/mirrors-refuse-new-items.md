# Mirrors refused new items

**Found by** a tester, which was a model, on real processes.

**How it showed.** Blocks stayed unstored with 7 hosts in reach.

**Cause.** A peer refused a bridge's offers for a shard that it mirrored, since a mirror does not count. In a small network the next hosts after the owners are just those with mirrors.

**Fix.** It takes them. A copy for which a bridge may have a receipt becomes surplus, which repair counts, until 8 owners claim as much.

**Test.** `TestMirrorsTakeNewItemsThatOwnersCannot`.

**Cost.** Such a peer walks the shard as any holder does, until it is a mirror again.

**Left.** The tester also saw surplus copies grow after wipes. That was not measured again.
