# The gateway passed 512 MB on code that compresses well

- **Found by:** a tester (a model), on the released program.
- **How it showed:** 200 callers traced blocks that each load 10 MB of code, mostly zeros. The gateway reached 720 MB.
- **Causes:** a part was unpacked whole before the budget was asked, so each task that waited held 10 MB uncounted. And the VM's pooled state kept stale entries of its journal, which kept a finished block's code alive.
- **Fix:** each blob is counted before the next is unpacked, with a quarter more for what the VM makes of it. The journal is cleared when a state is pooled.

| version | peak, MB | live heap at most, MiB | traces in 25 s |
| --- | --- | --- | --- |
| before | 720 | | 430 |
| blobs are counted, and [heavy tasks take turns](heavy-callers-stall.md) | 533, 357, 478 | 414 | 1,349; 451; 2,349 |
| and a higher limit for the collector, since taken back | 479, 483 | 424 | 3,513; 3,045 |
| and stopped timers let go of their calls, since taken back | 439 | 369 | 2,427 |
| **the journal is cleared** | 344 | 170 | 3,689 |

The machine's load varied from run to run, so only the memory compares. The middle rows were wrong guesses. The budget's own gauge showed 130 MB while 300 were alive, which pointed at the pool.

- **Tests:** `TestBlobsAreCountedAsTheyAreUnpacked`, `TestAReleasedBlockKeepsNoCodeAlive`.
- **Left:** each fetch keeps the 2 MiB of cached code that it named to its peers, uncounted. Fetches share those, unless block after block brings megabytes of code that never comes again. That was not tried.
- **Cost:** a lock for each blob, and the clearing of a few KB for each replay.
