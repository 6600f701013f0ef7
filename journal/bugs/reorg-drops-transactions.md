# A reorg over a full block dropped acknowledged transactions

**Found by** a tester, which is a model, on a real node.

**How it showed.** The reorg's marker pushed the last of 4,000 transactions out, and with it 20 later ones of that sender.

**Cause.** `reorg` ignored what the block refused.

**Fix.** A block with no room for the marker is sealed with just its own transactions. The journal's line says `keep`, so that a released journal is rebuilt as it was signed.

**Tests.** `TestAReorgOverAFullBlockKeepsEveryTransaction`, `TestAReleasedReorgOverAFullBlockIsRebuiltAsItWas`.

**Cost.** A full block at the start of a reorg stays as it is. A release cannot rebuild a journal in which a marker was left out.

**Rejected.** Carrying the surplus into the next block: a transaction that reads the block's number could then become invalid.
