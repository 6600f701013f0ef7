# Two callers out of step had a large block fetched twice over

**Found by** a tester (a model), on real processes.

**How it showed.** Two callers, 3 s apart, retried a transaction with 3.8 MB of code at a gateway on 1 Mbit/s. It took 69 to 79 s, where one caller takes 41.

**Cause.** Nobody could join a fetch after its first caller's deadline, so that a hopeless search ends. That caller's next try began a second fetch while the first still ran for the other. They shared the line, and what they kept was never merged.

**Fix.** Once a block's head has passed its check, a later caller waits for that fetch, but does not prolong it. When it ends, the caller starts the next, which goes on from what was kept. A search that has found nothing is closed to later callers, as before.

| real processes, one run each | seconds before | now |
| --- | --- | --- |
| one caller | 41 | 41 |
| two | 77 | 40 |
| one for the block, and one for its transaction | 74 | 40 |
| five | not run | 42 |

**Cost.** If a fetch stalls after its head, a later caller's fresh search begins up to one timeout later. With every peer paused for 8 or 21 s in mid-fetch, three callers still had their answer 9 s sooner than before.

**Tests.** `TestTheTriesOfTwoStaggeredCallersAddUp`, `TestLateCallersNeitherDoubleNorProlongAFetch`.
