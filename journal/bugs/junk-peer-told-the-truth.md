# The lab's junk peer sometimes told the truth

**Found by** a fixer (a model), in the first run of `blackbox faults -public -mode short`, on seed 826453698. It has nothing to do with those settings.

**How it showed.** "A block was taken from a peer that always lies." The block was empty, and its trace was right.

**Cause,** by the code: the peer changed one byte anywhere in its reply, and so at times one of its offer, which no client can check. That is a large share of an empty block's reply. The run's packets were not kept.

**Fix.** The byte is now one of the data. The outside check is as it was.

**Test.** `TestJunkSpoilsEvenTheShortestItem` in `internal/lab/dishonest`.
