# What each way in costs

**Decisions.** JSON-RPC responses are streamed behind a 1 MiB hold-back. A command does not save a code cache
that is under 10 s old.

All times are from a 32-core AMD EPYC virtual machine that was heavily loaded by other work, so they are upper
bounds, and differences of under a third mean little.

## One trace by hash

    go test ./cmd/tracewell -run '^$' -bench 'BenchmarkTrace$'

The last transaction of the smallest, the median and the largest of 300 blocks, from 12 peers on loopback in the
benchmark's own process. Times are in ms. A command's includes starting the test program; `tracewell` itself takes
8 ms or more to start and do nothing.

| proofs in the block | 25 KB | 142 KB | 659 KB |
| --- | --- | --- | --- |
| JSON-RPC, with no block remembered | 6 | 9 | 46 |
| Go: `Open`, `Trace`, `Close` | 12 | 11 | 35 |
| `trace --json` | 47 | 39 | 79 |
| `trace`, readable | 56 | 43 | 85 |
| `trace --json --evidence` | 43 | 39 | 105 |
| `verify --json` | 17 | 26 | 59 |

## Each feature, small and large

    go test -run '^$' -bench . ./internal/{abi,view,compare,batch,gateway}

| feature | small | large |
| --- | --- | --- |
| reading an ABI | 10 entries, with the common ones: 0.7 ms | 10,000: 138 ms |
| the readable view | 1 call: 0.2 ms | 10,000 calls: 106 ms |
| comparing call trees | 4 calls: 0.2 ms | 503 calls: 22 ms |
| comparing struct logs | 4 KB: 0.9 ms | 590 KB: 121 ms |
| reading a spreadsheet of hashes | 10 rows: 0.07 ms | 100,000: 316 ms |
| resuming | | 100 MB of lines: 38 ms |
| struct logs through the JSON-RPC handler | | 2,000 storage reads, 278 MB: 43 ms, 12 MB allocated |

Against a devnet's gateway process, once each:

| request | time | the gateway's peak memory |
| --- | --- | --- |
| struct logs of 2,000 storage reads, 278 MB | 0.6 s | 30 MB, from 25 MB (`tracewell trace`: 26 MB) |
| a batch of 100 traces by hash, in chain order | 78 ms | 32 MB |
| a batch of 1,000 | 0.7 s | 45 MB |
| `eth_getLogs` over 128 blocks, 10 MB | 0.6 s | 112 MB |
| an unknown hash | 23 ms | |

Streaming gives up one thing: an error cannot follow bytes that have left. So the first MiB of each answer is held
back, within which a failure still becomes an error object, and after it the connection is broken. Refusals come
before any output, so only a caller who hangs up meets the second case.

## What was slowest, and what fixed it

**A full state folder doubled a command's time**: 50 ms, against 27 ms with a new folder in memory. The first guess
was the disk, since renaming over a file makes some file systems flush it. Skipping the writes changed nothing
(47 ms before, 49 after), because the comparison had been unfair: the new folder also held far less code. With both
on disk, 1.5 MB of code still cost 41 ms against 21 ms. The time went to serializing the cache into a growing
buffer, which the first fix did before it chose not to write. Not serializing a fresh file took the command's CPU
time from 71 to 31 ms, and its best time from 46 to 20 ms.

**The page built every row of an opened call**, which for a loop of 8,000 calls is 8,000 rows. It now builds 200 at a
time, and a link or a search builds only the stretch that it lands in. This was changed on reading the code, and the
old version was not timed.

**`eth_getLogs` took the gateway from 45 to 167 MB**. Each log's shape pointed at its execution, and so kept all the code of
128 blocks alive. Without the pointer, a fresh gateway peaked at 112 MB. The result is still built whole, which is
why it is limited to 50,000 logs.

**Reading an ABI** encoded each entry back to JSON to decode it into a struct. Reading the decoded values directly
took 10,000 entries from 801,000 allocations to 471,000.

**Comparing struct logs ran at 6 MB/s**, while writing them runs at 300. It was the worst gap when 17 command lines and 15 JSON-RPC calls were timed once on a devnet; all the
others took under 0.3 s for each block or 128 blocks of logs. A third of it was the search for repeated names by a decoder's tokens, and a third was decoding and walking a trace that had the claim's very bytes.
Without those, `verify --compare` of 28 MB went from 4.5 and 4.8 s to 1.5, and from 500 to 330 MB. A claim in another spelling gains only the first.

## Two late refusals

**A batch on a dead network passed 8 s** on a busy machine. After the deadline, each remaining entry still got a goroutine and began a search, and each hand-over waited for the processor.
Beside 20 busy loops on 2 cores, a batch of 1,000 was refused after 7.80 and 8.00 s. With the rest run in place, and no search begun once time is up, it took 7.52 and 7.68.
The failed runs had batches of 100 and a load over 200. That was not reproduced: here they took 7.51 to 7.56 s either way.

**`trace --timeout 1s` ended at 2.008 s** once. The only wait of one second is that of a client which knows few peers, for its table, as it closes. It was skipped only if the last fetch had failed, so a fetch that
succeeded late was followed by all of it. It now ends at the request's deadline. That this was the run's cause is not shown.
