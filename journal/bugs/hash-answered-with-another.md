# During a reorg, the archive node answered a hash with another transaction or block

**Found by** a tester (a model), on a real process. With ten reorgs a second, about 1 answer in 80 was about another hash, in all six methods that were tried. A `callTracer` trace does not name its transaction, so its reader could not notice.

**Cause.** A hash became a position, and the position was read later, under another hold of the chain's lock. State and calls at a block's hash had the same gap, and a range of logs could have blocks from both sides of a reorg. A gateway reads only final blocks, so it never did this.

**Fix.** Every reading method of the node runs in `chain.OnOneChain`. Each read of a block first checks that the highest block which the question has read is still in the chain. If not, the method begins again, and at its deadline it is refused.

| not built | why |
| --- | --- |
| compare each result with the hash that was asked for | a check in every method, and none for ranges or for the next method that is added |
| hold the chain's lock for a whole request | a replay that waits for its budget would stop the chain |
| begin again after any reorg | a long question about old blocks would never end on a chain that reorganises often |

**Tests.** `TestAHashIsAnsweredAboutThatHashAcrossAReorg` puts a reorg into the gap, for 14 methods. `TestARangeOfLogsIsFromOneSideOfAReorg` does so for a range.

**Cost.** One small allocation for each call, and a comparison for each block that it reads.
