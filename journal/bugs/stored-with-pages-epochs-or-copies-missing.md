# Four more ways to an unearned "stored"

**Found by** testers (models), by reading. Each was then shown in simulation.

| fault | cause | fix | test |
| --- | --- | --- | --- |
| Holders that lost a shard twice in one run left it lost | after one round, a shard was offered again only if a peer was missing for the first time | a bridge [ends only on proof](../one-answer-to-stored.md). This replaces [an earlier fix](liars-prolong-a-stocktake.md) | `TestHoldersThatLoseAShardTwiceAreOfferedItAgain` |
| `tally` checked no page at all if one slice lacked one block's | it asked for the index only where every slice had it | what any slice has indexed is due in all | `TestATallyAsksForThePagesThatOneSliceHasSkipped` |
| A bridge restored no epoch that ends after its range, though its blocks need that under a newer pin | an epoch went with its last block | a range calls for its last epoch, once that is closed | `TestARangeThatEndsInsideAClosedEpochKeepsThatEpochsItem` |
| Blocks that a peer knows it cannot prove counted as copies | only `status` asked | a reconciliation asks too | `TestATallyCountsNoCopyThatItsPeerCannotProve` |

**Cost.** Bridges that divide a chain by ranges may both place the epoch between them.
