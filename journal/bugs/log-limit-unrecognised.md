# Indexers did not know that a range of logs was too wide

**Found by** a tester, which is a model, on real processes. graph-node and Ponder go by phrases.

**Cause.** The refusal had words of its own.

**Fix.** Both limits now say "block range too large", and the one on blocks gives its number as Ponder reads it. The code and the reason stay, since programs rely on those. No indexer was run for this.

**Test.** The last case of `TestArgumentsThatGethTakesAreTaken`.

**Cost.** None.
