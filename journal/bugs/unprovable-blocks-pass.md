# Blocks that no holder could prove passed every check

**Found by** a tester, which is a model, on real processes.

**How it showed.** A network began inside an epoch. With no bridge running, that epoch's file of hashes was removed from all eight holders. The 41 blocks that had been stored while it was open were refused.
`status --check` passed, and every peer said that all was well.

**Cause.** Claims come from the store, which does not know what the history can prove. A peer missed the epoch only when a read needed it, and then told nobody. An audit seldom draws those few blocks.

**Fix.**

- The scrub has the history prove each short stub. So a peer finds a lost epoch unasked, and fetches it while others still have it.
- The history keeps the blocks that it has failed to prove, until their hashes are back. The peer's health, log and metrics show them.
- The peer names them to a census, which takes them out of its copies. They are then scarce or lost, and any bridge brings the hashes back.

My first fix still passed the tester's check. The blocks were the network's first, so the range only seemed shorter. A block that five hosts have and cannot prove now counts there too.

**Rejected.** To call a sampled block lost when its read fails: a sample misses most, and an overload would look like a loss.
To unlist the items: repair would then take sound data for damage, though only 16 KB of hashes are wanting.

**Test.** `TestBlocksThatNoHolderCanProveAreReportedUntilABridgeHasRun`, and `tools/unprovable_blocks_pass.py` on real processes.
The tester's script came to pass for the wrong reason, since the check now fails on that network without `--from`. This copy gives it, and its control needs the check to pass. It shows the bug on the fourth release.

**Cost.** A scrub reads each epoch's file once more. An earlier `status` cannot read the vitals of a peer that has such blocks.

**What is left.** Repair still counts such a copy, until an audit draws it. After a restart the peer knows of these blocks only as reads and the scrub meet them.
