# With two nodes as sources, half of all starts never placed the index

**Found by** a tester (a model), on real processes, in 6 starts of 13. `/health` was well, and `state` was refused.

**Cause.** The signed size of the index was that of the first source to answer. Attesters vote to one node, so the other's size never grew.

**Fix.** Every source is asked in turn, and the greatest size counts. None is asked while all final blocks are signed.
The same mistake was in the header hashes that a bridge gives to peers: they now come from the first source whose answer is verified.

**Cost.** With several sources, a new block's pages wait for the turn of the node that has them: half a second for each source.

**Tests.** `TestOfSeveralSourcesTheGreatestIndexCounts`, and `TestOneSourcesWrongHashesHideNoOthers`.
