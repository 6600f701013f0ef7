# One lost block ended a list of hashes

Found by a tester (a model). A sorted export had 16 transactions of a block whose holders were down. None of the 11 targets after them was traced, in three runs with `--resume`.

**Cause.** Six unavailable targets in a row were taken for a dead network.

**Fix.** After six, the run asks the peers for their newest checkpoint, and ends only if none answers. It then says so.

**Test.** `TestALostBlockEndsNoList`. The dead network of `TestDeadNetworkEndsALongRange` used to answer that question, and no longer does.

**Cost.** A long range goes on to its end while any peer answers, even if most blocks are out of reach.

**Not built.** Counting distinct blocks would stop at six lost ones in a row.
