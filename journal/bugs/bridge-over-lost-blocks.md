# A bridge over lost blocks did nothing, and reported success

**Found by** a tester, which is a model, on real processes.

**How it showed.** The cure that `status` lists, on the folder that had done the backfill, printed "stored" and exited with 0. The block still had no copy.

**Cause.** What was once settled was believed for good. With `--to` there was no census.

**Fix.** If its folder has settled blocks of the range, such a bridge takes one census, and ends only once what is missing is settled again. One census is enough, since a false alarm costs only offers. Offering the whole range again was rejected: a backfill that is restarted would start over.

A second tester found locators still lost after that, since a census cannot see their loss in small shards or beside a backfill. So if any block is missing, every locator of the settled range is offered again. Locators that are lost with no block stay unseen there.

**Tests.** `TestABridgeOverALostBlockBringsBackOtherBlocksLocators`, `TestABridgeOverSettledBlocksEndsOnlyOnceTheyAreThere`.

**Cost.** A census for each restart of a backfill, which audits every peer. A finished range no longer exits with 0 while the peers are out of reach.
