# A source that was down for 3 s made a bridge exit with 0 and no index

**Found by** a tester (a model), on real processes, in 3 runs of 3.

**Cause.** `errors.Is` on the joined errors of all sources means any, where all was meant. One source's "no index" beside another's "connection refused" gave the index up.

**Fix.** The index is given up only when every source's last answer is that it has none. A wrong page counts as that answer, so a bridge with `--to` whose sources all give wrong pages now exits with 1. It used to wait for good.

**Cost.** A bridge with `--to` waits, in `no_source`, while one source is down and no other has an index.

**Tests.** `TestOfSeveralSourcesTheGreatestIndexCounts`, and `TestABackfillFailsOnceItsBlocksAreSettledIfEverySourcesIndexIsWrong`.
