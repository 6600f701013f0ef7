# A backfill took minutes where half the key space was slow

**It is open, and is not the regression that it was taken for.**

**Found by** a tester (a model), on real processes. Of 36 peers, those of half the key space had `--download-limit 400kbit/s`. A bridge with `--to` had once exited after about 100 s.
After [its last check was rewritten](../one-answer-to-stored.md), it twice did not exit in 480 s.

**The wrong guess.** Stand-ins leave a shard in parts, so no five hosts prove it, and the rounds of offers back off. But the check lists such a shard, and counts each item's hosts.
In all three traced runs on real processes that came to it, it found nothing short in its first round. A whole bridge's took 0.1 s for 150 blocks, and 0.4 s for 500. All the time went on storing.

On real processes, with 15 slow peers of 36. Up to three such networks shared three busy cores:

| | before the rewrite | after |
| --- | --- | --- |
| 500 blocks: stored after 300 s | 318 | 321; 216 with the earlier bridge on the later peers |
| 500 blocks: exit with 0 | about 740 s | 843 s |
| 150 blocks: exit with 0 | 275 s | 203 s; 205 s as two slices |
| `tally` of those slices | not run | `stored`, in 1.6 and 1.3 s |

In simulation, with 700 blocks, and 6 of 12 peers on 0.3 Mbit/s:

| | before the rewrite | after |
| --- | --- | --- |
| all stored | 61 s, 529 s, and 404 blocks in 600 s | 133 s, 51 s, and 403 blocks in 600 s |
| the longest pause | 33, 89 and 196 s | 62, 24 and 204 s |

So one version's runs differ over tenfold, which would cover the 100 s. No real run here was that quick, and why some runs are was not traced.

**Cause, by reading.** `markStragglers` leaves no peer behind if over a third are slow, so a full lane waits for their copies. Both versions paused at 321 blocks, which fits a full lane.
Stand-ins are rationed too, at a byte for each eight that are signed for.

**No fix was tried.** Both rules keep a loaded network from getting more load, and a change needs measuring at scale.

**Tests.** `TestASlowHalfOfThePeersDoesNotSetABackfillsPace` is expected to fail. `TestShardsThatLieInPartsAreStoredUntilAHolderDies` passes, and fails if only whole copies are listed.
