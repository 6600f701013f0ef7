# A bridge waited for the index for ever, and said that all was well

**Found by** a tester, which is a model, on real processes.

**How it showed.** With only the index left and the node dead, `/health` was 200 after 75 s. When the node came back with `--no-index`, a backfill never ended.

**Cause.** The index was read in two retry loops of its own. Neither told the bridge's status, and one retried even "no index".

**Fix.** Both now go through `persist`, as blocks do. If a source that had an index has none, a bridge with `--to` settles its blocks and exits with 1. An exit with 0 would say that its range can be read.

A bridge whose blocks have waited 30 minutes for an index that nobody signs is `stale`.

**A first try** passed its test and failed on real processes: over HTTP, only the question of the index's size could say "no index". An item's 404 now asks that question.

**Tests.** `TestHealthSaysThatTheIndexStandsStill`, `TestHealthSaysThatTheSourceFailsThoughOnlyTheIndexIsLeft` and `TestABackfillFailsOnceItsBlocksAreSettledIfTheSourceGivesUpItsIndex`.

**Cost.** A following bridge says `no_source` while a page that it needs is wrong or missing, though it goes on storing blocks.
