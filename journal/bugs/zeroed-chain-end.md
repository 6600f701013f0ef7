# A zeroed end of chain.jsonl made the node sign a second history

**Found by** a tester, which is a model, on real processes.

**How it showed.** The last 199 bytes of a stopped node's `chain.jsonl` read as zeros. It started 129 blocks short, without a word, and its keys signed another block 169.

**Cause.** All that followed the last newline passed for a write that was never synced. Zeros wipe out newlines too. The start then rewrote the file.

**Fix.** The first line has a fixed width, and says how many bytes are synced. It is rewritten after each line is durable, and before anything is signed. A file with fewer sound bytes is refused,
and nothing is written before the whole chain has been rebuilt and checked. A released journal has no such count, so one with a torn end is treated [as a copy](restored-node-reorg.md).

**Tests.** `TestNoSyncedByteIsLostUnnoticed` cuts and zeroes the file at every length. `TestAReleasedJournalOpensAndATornOneIsInDoubt`.
`TestATornLastLineIsDropped` tore a line that had been synced, which is this bug; it now tears one that had not.

**Cost.** A second fsync for each change of the chain. The version is unchanged, since the releases ignore the new fields.

**Rejected.** A second file for the count: a copy of a running node could get the journal first and the count later, and would be refused as damaged.
