# Five liars could hide a loss from `tally` and from a rerun

**Found by** [reviews](invented-locators-fill-a-sum.md), and left open then. With a fifth lying, a fifth of all shards have five liars among their 16 nearest.

**Cause.** Only the sum of all locators was known, so five liars of one shard could make up for a loss in any other. And each had to deliver one random item, which seldom is the one that is lost.

**Fix.** Each shard has [its own count](../one-answer-to-stored.md), so liars reach only a shard that they hold. There, honest peers get by repair all that the liars serve, so their gaps are the lost items.
A whole copy must name and deliver an item that each of the four nearest partial copies lacks. A peer that fails is struck off, and its shards are proved again without it.

| option | why not |
| --- | --- |
| more draws | one lost locator of 4,600 takes thousands for each shard |
| read every item of a shard with under eight whole copies | liars that claim nothing put most shards there: hundreds of millions of reads (computed) |
| ask for eight claims, not five | `tally` asks all peers, and any liar can claim any shard |
| the digests in summaries | a liar repeats the true one |

**Cost.** About seven small calls for each partial copy, and none where all copies are whole. A rerun and a tally wait for every peer's claims. A first run does not, since five hosts have just signed for all of it.

**Test.** `TestFiveLiarsThatKeepMostOfAShardHideNoLoss`.

**Left.** If no honest peer among the four nearest with a partial copy has the rest of the shard, the draw is still a sample. That case looks just like five honest holders among peers that claim nothing, and only reading every item tells them apart.
`TestFiveLiarsThatAloneHoldAShardHideNoLoss` shows it, under the tag `open`. No check can stop five holders that delete an item just after they have delivered it.
