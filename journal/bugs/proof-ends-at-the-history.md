# A proof covered only the blocks of the peer's own history

**Found by** a tester, which is a model, on real processes.

**How it showed.** A peer whose history had fallen behind its items, by one bad bit, dropped shards or retired with the last copies of the newer blocks.

**Cause.** The proof compared and drew items only below the size of the peer's log, and the drop removed the whole shard.

**Fix.** Holders show every item that the store has, whatever the log says, and what they have shown must add up to the shard's tallies. It costs nothing more.

**Test.** `TestAProofCoversItemsPastThePeersHistory`, in `internal/replica/repair`.
