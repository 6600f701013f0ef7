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

## Where it stands

Two runs of `go run ./race -rounds 15`, under a load of 70 to 90:

| `callTracer` of a mid-block transaction | mean µs | speed |
| --- | --- | --- |
| geth, from trusted state in memory | 1,995; 2,214 | 1 |
| Tracewell, from the same | 1,067; 1,121 | 1.87; 1.98 |
| with the header proof, tape, code hashes and receipts verified | 1,887; 1,976 | 1.06; 1.12 |
| and with all code decompressed first, as for a client that has none | 2,188; 2,328 | 0.91; 0.95 |

So a verified trace is about as fast as this geth's unverified one, and the aim of twice as fast is not met. With
the struct logger (50 blocks, one run) it is 4.7 times as fast.

SHA-256 compression alone is 28% of a verified trace, which is over half of what twice geth's speed would allow.
The rest of the way needs several hash lanes in assembly, and so running on tape entries before they are checked.
That was not built: it weakens the rule that the VM sees only proved values, to save a fraction of a
millisecond in a request that waits hundreds for the network.
