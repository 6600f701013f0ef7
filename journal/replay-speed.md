# Making replay fast

## The problem

Every peer replays each block that it stores, and a client replays half a block for one trace. The aim was to
verify, replay and trace twice as fast as geth's `callTracer`, and at least as fast.

`go run ./race` in `oracle/` measures that on the middle transaction of 200 ledger blocks. Its geth is faster than
any real node: state comes from Go maps, with no trie, disk, signatures or HTTP. The first VM (commit eaf82a8) ran at
1.75 times that geth's speed on the same trusted state, and at 0.90 times with verification.

Figures are from one core of a 32-core EPYC (Zen 4) that other work kept busy, so only those taken side by side
compare.

## What was tried

The measure was the mean, over 60 blocks, of the best time to replay half a block (48,000 instructions) from flat
state. Each row includes those above it.

| change | µs, run 1 | run 2 |
| --- | --- | --- |
| first VM: one switch on opcodes; each contract scanned whole for jump targets | 705 | 757 |
| an inner loop that calls nothing and switches on dense kinds; jumps checked by the 32 bytes before the target | 698 | 746 |
| when those 32 bytes leave doubt, go straight back to the byte that causes it | 643 | 686 |
| remember the hashes of recent 64-byte inputs, which are Solidity's mapping slots | 595 | 626 |
| one map lookup for `SLOAD`; no operand pricing for opcodes that have none | 551 | 588 |

Then, against 635 to 642 µs for the last row at that time:

| change | µs, three runs |
| --- | --- |
| keep a bit for each target already checked, and take the 32-byte test out of the loop (**chosen**) | 608, 618, 611 |
| the same, also marking targets up to 48 bytes ahead | 604, 617, 606 |
| the same, 128 bytes ahead | 606, 613, 612 |

Looking ahead gained nothing that could be measured, and was dropped. Fusing `PUSH2` with the jump after it gave
556, 564 and 542 µs against 589, 592 and 571. That is about 2% of a verified trace, for a second copy of the rules
of jumps, and was dropped too. Only the code of the first and the chosen version was kept.

## Wrong guesses

- The first switch was assumed to be a jump table. Its assembly was a binary search, since opcodes are sparse. It
  also spilled its registers on every instruction, and copied stack words with `memmove`.
- Fixing those and dropping the whole-code scan, which was 11% of replay, was expected to be the large gain.
  It gave 1%: solc's operands often look like a `PUSH`, and searching back from them one byte at a time cost as
  much as the scan. The gain came only with the next row.

## Verification

`sha256.Sum256` of a 65-byte tree node took 190 ns, of which 105 was compression. Writing two blocks that are
padded already and reading the state back took 128, so the tape reader does that.

## After the first pass

Two runs of `go run ./race -rounds 15`, under a load of 70 to 90:

| `callTracer` of a mid-block transaction | mean µs | speed |
| --- | --- | --- |
| geth, from trusted state in memory | 1,995; 2,214 | 1 |
| Tracewell, from the same | 1,067; 1,121 | 1.87; 1.98 |
| with the header proof, tape, code hashes and receipts verified | 1,887; 1,976 | 1.06; 1.12 |
| and with all code decompressed first, as for a client that has none | 2,188; 2,328 | 0.91; 0.95 |

So a verified trace is about as fast as this geth's unverified one, and the aim of twice as fast is not met. With
the struct logger (50 blocks, one run) it is 4.7 times as fast.

## A second pass

With code to decompress, a trace was still slower than geth's. Under the profiler the tape took 34% of a verified
trace, the inner loop 19%, and allocating 11%: half a block allocated 500 KB, half of that in the tape reader.

The measure was the mean, over 100 or 150 blocks, of the best of 25 verified traces. Three or four copies of each
build ran at once, under a load of 80 to 160, and the table has the median copy. Only the two figures of one row
compare, and differences under 2% are noise.

| change | µs before | after | kept |
| --- | --- | --- | --- |
| one record for each tape entry, with its siblings left on the tape, and not a 76-byte node for each level | 1,410 | 1,388 | yes |
| run arithmetic and call data by a call from inside the inner loop | 1,388 | 1,409 | no: the loop spilled four registers on each instruction |
| the same from just outside the loop, with new jump targets; charge gas before the switch | 1,386 | 1,345 | yes |
| grow memory there too; fetch an entry's siblings together before hashing | 1,442 | 1,443 | the first, which gave 1% from trusted state |
| keep no hashes of an entry's own path, and compute again those that a new root needs | 1,430 | 1,400 | yes |
| copy each digest from the hash's state straight into the next message; pad leaves by hand too | 1,414 | 1,378 | yes |
| profile-guided optimisation | 1,443 | 1,432 | no |
| fuse `PUSH2` with its jump, again; give the Zstandard decoder more memory | 1,390 | 1,382 | no |
| Keccak by the standard library's assembly, through SHA-3's marshalled state | 1,340 | 1,348 | no |
| key the map of slots by a 64-bit hash | 1,340 | 1,347 | no |
| touch each cache line of a stretch of tape when it is loaded | 1,442 | 1,392 | no: the race's tapes are cold, but a client's has just arrived |
| **all that was kept** | **1,533** | **1,378** | |

The code of the losing rows was not kept. Verifying a whole block, as a peer does, went from 4.1 to 3.2 ms and from
957 to 592 KB allocated (`BenchmarkLedger/verify`, best of 15, four copies of each). In a profile of
`devnet --once --blocks 400` taken just before the last kept change, no function had over 8%, and the kernel had 27%.

The first row was expected to give 9%, since it removed most copying and half of the reader's memory. The hashes of
a path wait for one another, and the time moved into those waits. Dropping the path's hashes was expected to slow
peers, which need some of them again. It made them faster: 3.7 to 3.3 ms a block.

## Where it stands

Three runs of `go run ./race -rounds 15`, under a load of 50 to 67, each beside a run of the code before this pass:

| `callTracer` of a mid-block transaction | mean µs | speed | speed before |
| --- | --- | --- | --- |
| geth, from trusted state in memory | 1,669; 2,573; 1,638 | 1 | 1 |
| Tracewell, from the same | 812; 1,081; 795 | 2.06; 2.38; 2.06 | 1.94; 2.02; 1.91 |
| verified | 1,509; 2,009; 1,458 | 1.11; 1.28; 1.12 | 0.98; 1.10; 0.98 |
| verified, with all code decompressed first | 1,748; 2,475; 1,723 | 0.95; 1.04; 0.95 | 0.86; 0.93; 0.84 |

A busy machine slows geth more than it slows hashing, so the first and third runs are the ones to go by. A verified
trace is now faster than geth's unverified one. With all code to decompress it is still 5% slower, and twice as fast
is not met in either case.

SHA-256 compression is about a quarter of a verified trace. The rest of the way needs several hash lanes in
assembly, and so running on tape entries before they are checked. That was not built: it weakens the rule that the
VM sees only proved values, to save a fraction of a millisecond in a request that waits hundreds for the network.
