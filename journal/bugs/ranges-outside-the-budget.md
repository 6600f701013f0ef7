# Batches of log ranges took a gateway to 811 MB

**Found** by `BenchmarkHeavyCallers`, soon after `eth_getLogs` moved from bundles to excerpts. No release had it.

**Cause.** The block cache is what makes a fetch wait for the processor, and pay for its search. Excerpts do not go through it, and each range opened 128 at once.
`trace_filter` also kept up to 128 replayed blocks, whose code nobody had paid for. And when the budget refused a fetch of rows, the page was taken for missing, so its children were asked too.

**Fix.** Each fetch of a search queues and pays as the cache's do. A search is 128 wide only if memory is free, and 16 wide if it replays. A block is charged until its matches are yielded. A budget's refusal ends the search.

| trial, with the peers on the same 4 cores | peak MB before | after | slowest ordinary request after, s |
| --- | --- | --- | --- |
| batches of ranges | 811 | 350 | 4.9, and one was refused. With bundles it was 7.5, at 236 MB |
| ranges of traces | 505 | 295 | 1.4 |
| ranges of heavy blocks | | 132 | 0.08 |

## Ordinary requests still waited

1. An excerpt that only waited for room at the peers held memory and a place inside the door. Now it waits first.
2. The door went by age, and an old list comes again for each block. Now requests that have not spread go first.
3. Each block of `trace_filter` passed for a light task, which never queues, and to which a trace of a busy block gives way. Now those rank behind all brief work.

| slowest ordinary request in s, each run, on 4 cores with the peers | batches of ranges | ranges of traces | of 64 ranges of traces, answered |
| --- | --- | --- | --- |
| before excerpts (1290f329) | 0.19 | | |
| before these fixes | 5.1, and one refused | 1.05 | 20 |
| 1 and 2 | 0.48 | 1.02 | 17 |
| and bundles wait for room at the peers too: not kept | 0.22 | 1.46 | 10 |
| that, and 3: not kept | | 0.05, 0.03 | 0, 0 |
| 1 to 3, with the oldest request's blocks first | 0.53, 0.38, 0.29 | 0.42, 0.32, and three more under 1 | 10, 6, 13, 8, 8 |

So a trace is safe at the price of half of the ranges that a saturated gateway answered. A queue for bundles that goes by each block's arrival shares the time evenly, and then no range ends.

**Open.** In three of those five runs, 2 to 8 of the 64 ranges got a refusal that blamed the peers, which fails the benchmark. It came with 3, and the reason is `unavailable` either way.
A demoted task that runs out of time while others queue now blames the server, but that did not cure it. I have not found the cause.

My first version gave a request's blocks one serial number. Then none was the eldest, and `TestRequestIsNotTooBusyWithItself` failed.
