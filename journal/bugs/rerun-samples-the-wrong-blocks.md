# A rerun on a short range exited with 0 while its locators were on no host

**Found by** a tester (a model), on real processes, in 3 runs of 3.

**How it showed.** Two bridges shared a backfill by ranges. The holders of one part of the key space died. The short range's bridge was run again and printed "stored", and traces by its lost hashes were refused.

**Cause.** A whole bridge saved no count of locators. Its rerun took a census, which samples 64 heads of the whole network, and kept those of its own range: often none.

**Fix.** The census is gone from reruns. [One reconciliation](../one-answer-to-stored.md) has the exact count for each shard.

**Cost.** The counts in `progress.json`, which has version 3 with them.

**Tests.** `TestARerunOfAShortRangeRestoresItsLocators`, and `TestARerunReadsNoBlockAgain` for the cost.
