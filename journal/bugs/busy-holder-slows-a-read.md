# A read from a busy holder sometimes takes over half a second (open)

**Found by** the project's CI: `TestOtherHostsCannotKeepAHolderFromAClient` failed in its case of 3 hosts with 8 calls each at full speed.

**How often.** That case failed 3 runs of 71, and 1 of 74 at `ba63e99`. Those are too few to tell the two apart.

| a new client's read of 150 KB | reads | median | 90th percentile | worst | limit |
| --- | --- | --- | --- | --- | --- |
| `ba63e99` | 370 | 257 ms | 436 ms | 647 ms | 500 ms |
| now | 355 | 275 ms | 438 ms | 667 ms | 500 ms |

**Likely cause, not traced.** The times gather near 180, 310, 450 and 640 ms. Those steps are about a round trip through the router's full queue, 140 ms.
That fits a pace that keeps the queue overflowing, so that each lost packet costs one more round trip. `uplink.sending` cuts the pace only once 3% of pieces are lost.

**Next.** Count the router's drops during a slow read. If they are the cause, cut the pace on delay, before anything is lost. The test and its limit are unchanged.

    go test ./internal/replica/serve -run 'TestOtherHostsCannot/calls:8' -count 100
