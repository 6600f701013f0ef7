# A bridge passed 500 MB on a machine with many cores

**Found by** a model, by reading, after a bridge had once been seen at 686 MB. That run was not traced, so it may have had another cause.

**Cause.** A lane read two blocks ahead for each core, up to 32, and charged them to its budget only afterwards. The largest takes 14 MB three times over: as it came, decoded and packed.

**Fix.** The readers of a lane share 24 MiB. A block that is longer than a reader's share is left unread, and is read when its turn comes.

**Tests.** `TestTheLargestBlocksAreReadOneAtATime`, and the drill `extremes`, whose bridge is told that it has 16 cores.

**Cost.** Such a block is asked for twice, and is not replayed beside others. That begins at 6 MiB on two cores, and at 768 KiB on 16 or more.
