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

## After the second pass

Three runs of `go run ./race -rounds 15`, under a load of 50 to 67, each beside a run of the code before this pass:

| `callTracer` of a mid-block transaction | mean µs | speed | speed before |
| --- | --- | --- | --- |
| geth, from trusted state in memory | 1,669; 2,573; 1,638 | 1 | 1 |
| Tracewell, from the same | 812; 1,081; 795 | 2.06; 2.38; 2.06 | 1.94; 2.02; 1.91 |
| verified | 1,509; 2,009; 1,458 | 1.11; 1.28; 1.12 | 0.98; 1.10; 0.98 |
| verified, with all code decompressed first | 1,748; 2,475; 1,723 | 0.95; 1.04; 0.95 | 0.86; 0.93; 0.84 |

A busy machine slows geth more than it slows hashing, so the first and third runs are the ones to go by.

## A third pass

With code to decompress, a trace was still 5% slower than geth's, and verifying was 43% of the peers' CPU in a backfill.
Under the profiler, reading the tape took 31% of a verified trace, and allocating 10%.

### Hashing

A tree node was then 65 bytes, so two blocks of SHA-256, and each round waits for the one before. No module that was looked at
fitted: `gohashtree` takes only 64-byte messages, and the 16 lanes of `sha256-simd` sit behind a goroutine and channels.
So this pass wrote about 230 lines of Go assembly for the SHA instructions of amd64, in `internal/merkle`. That design was
later [declined](#without-assembly-of-our-own), and is at commit de67d8d. A node's second block was one byte and padding,
so its 256 possible schedules were a table.

| `go test -bench . ./internal/merkle`, paths of 14 levels | ns a node |
| --- | --- |
| `sha256.Sum256` | 154 |
| one lane | 73 |
| two lanes, two paths, with the cost of planning | 48 |
| **two lanes, five paths, the same** | **42** |

The second lane needs a second path, so the VM now runs on values whose entries have not been hashed yet. The second
pass had turned that down. It is safe within these limits:

- Entries are hashed before code is loaded, so only proved code runs, and a wrong blob is still named by a proved hash.
- They are hashed before the part is accepted, so a wrong part still has one sender, and nothing unproved is shown.
- At most 16 wait. A liar can waste at most the gas of one transaction, whose body is proved first, and is then banned.

Sixteen lanes of AVX-512 were not built. A part has five or six entries, so they would need entries from several parts,
and so from several senders.

The same batches computed a block's new state root and the roots of its lists.

### The rest

Each row is the trace with code to decompress, as the mean over 100 blocks of the best of 15, beside its rival. Only
figures in one row compare. The placement of code alone seems to move them by 2 or 3%, so the last three rows are means over four
layouts (`-ldflags=-randlayout`).

| change | µs before | after | kept |
| --- | --- | --- | --- |
| prefetch a part's bytes | 1,036; 1,031 | 978; 1,010 | until the assembly went |
| load a `PUSH` operand as a whole word, and mask it | 972; 978 | 989; 1,004 | yes: it is less code |
| that, and hash keys and leaves without the library's buffering | 972; 978 | 942; 968 | until the assembly went |
| separate tables for an opcode's kind and gas (measured together with not clearing a batch, which was dropped) | 924 | 904 | yes |
| fuse `PUSH2` with its jump, a third time | 924 | 915 | no |
| a small cache in front of the map of slots | 924 | 910 | no |

The code of the losing rows was not kept. Prefetching had been turned down because a client's tape has just arrived, and
is in its cache. That still holds, so a real client will gain less from it than the race does. It was taken because a
peer verifies batches that are larger than its cache, though that gain was not measured apart.

The inner loop now checks the stack in each case, and looks at its gas only when it jumps or stops. That took the race's
trace from trusted state from 2.15 to 2.36 times geth's speed.

Running the traced transaction once, and not twice, was not built: the second run and its JSON are 1.8% of the profile.

### Garbage

The VM's state and the tape reader's entries are pooled, logs share one buffer, and peers and bridges keep no executions.
The builder writes the tape on the same walk that reads a value. `BenchmarkLedger` in `bundle`, on one core, in three
alternating runs of commits 9f7c46b and 41a0607 with the separate tables:

| for a block | ms before | ms after | KB allocated before | after |
| --- | --- | --- | --- | --- |
| build | 3.43; 4.21; 2.63 | 1.89; 1.99; 1.73 | 859 | 200 |
| verify, as a peer | 2.73; 2.88; 2.61 | 1.71; 1.70; 1.68 | 592 | 115 |
| verify half, as a client | 1.09; 1.18; 1.12 | 0.80; 0.78; 0.77 | 278 | 98 |

### Packing code another way

    cd experiments && go run ./witness -blocks 1100 -every 1

| code for a mid-block trace, if the client has none | KB | µs to unpack |
| --- | --- | --- |
| **Zstandard** | **35.6** | **104** |
| without Huffman coding | 39.8 | 34 |
| the same, at the strongest level | 37.3 | 48 |
| S2 at its strongest | 41.2 | 21 |

Each rival would improve the race, which does not count bytes. But 4.2 KB take longer than the 70 µs that they save on any
line under 480 Mbit/s, so a real trace would be slower. For the third row the figure is 240 Mbit/s.

## After the third pass

`go run ./race -rounds 15 -seed N`, twice on each of three seeds that no tuning had used, each beside a run of commit 9f7c46b.
The load was 20 to 170. Figures are speeds, with geth's as 1.

| seed | geth, µs | from trusted state | verified | with all code decompressed first | that, before |
| --- | --- | --- | --- | --- | --- |
| 4101 | 1,305; 1,077 | 2.58; 2.47 | 1.71; 1.52 | 1.38; 1.23 | 0.95; 0.95 |
| 4102 | 1,064; 1,119 | 2.46; 2.50 | 1.52; 1.51 | 1.22; 1.25 | 0.94; 0.92 |
| 4103 | 1,422; 1,137 | 2.72; 2.44 | 1.64; 1.51 | 1.42; 1.23 | 0.95; 0.93 |

In the two runs near 1.4, other work slowed geth, so the figures to go by are 1.5 and 1.2. The floor is met, and twice as
fast is not.

Other processors hashed through `crypto/sha256`. None was at hand, so that path was forced on this one. Calling
`sha256.Sum256` for each node gave 0.90 and 0.86 with code to decompress, which is slower than before this pass. So that path
kept the blocks padded by hand, and gave 1.03 and 1.00.

## Without assembly of our own

**Decision.** A tree node is 64 bytes, and `gohashtree` hashes it (commit 9340604). The assembly of commit de67d8d is declined,
though it is about 4% faster.

Every proof rested on a SHA-256 that only this project had written or read. `gohashtree` is the SHA-256 of Prysm, an Ethereum
consensus client. The third pass had turned it down for taking only 64-byte messages, but no format was released, so the node
could change instead. Its 65th byte held the children's kinds, and each hash now has its own kind in its last two bits.
[state-tree.md](state-tree.md#why-a-hash-fixes-its-subtree) argues that this is sound. It changed every state root
and block hash, and no transaction.

| hashing | speed, with code to decompress | |
| --- | --- | --- |
| our assembly, 65 bytes (de67d8d) | 1.22 to 1.30 | declined |
| `crypto/sha256` padded by hand, 65 bytes (its fallback) | 1.00; 1.03 | no margin, and leans on an undocumented layout |
| `sha256.Sum256`, 64 bytes | 0.96; 0.96; 0.98 | kept for processors other than amd64 and arm64 |
| **`gohashtree`, 64 bytes** | **1.14 to 1.26** | **chosen** |

The first and last rows are from the table below. The third was forced on this processor, on seed 1.

- A batch is now a queue of nodes whose children are known, and an odd one waits for the next round. In the race, 2,800 of a
  trace's 2,959 nodes are hashed in pairs, so entries still wait to be hashed together.
- Writing a hash's kind and copying it at once was slow, presumably from a stalled store. Two loops took `BenchmarkBlock/read`
  from 573, 548 and 536 µs to 527, 527 and 514. The assembly took 505, 503 and 500.
- Keys, leaves and the nodes of lists went back to `sha256.Sum256`, and the prefetch went.
- The tape needs one bit for each level, and not two. Witnesses of 3,000 blocks went from 433 to 431 MB.

The library's version is v0.0.4-beta, of January 2024. The tests of `smt` pass under QEMU as arm64, and as amd64 with and without
AVX2 (the last two without the slowest test). Its AVX-512 path was not run, and speed was measured only on this processor. Its
assembly moves the stack pointer, so a profile shows its time without callers.

## After the change of hash

`go run ./race -rounds 15 -seed N`, three times on each of three seeds that no tuning had used, each beside a run of commit de67d8d.
The load was about 70. Figures are speeds, with geth's as 1.

| seed | geth, µs | from trusted state | verified | with all code decompressed first | that, with the assembly |
| --- | --- | --- | --- | --- | --- |
| 5201 | 1,221; 1,134; 1,186 | 2.44; 2.37; 2.39 | 1.53; 1.44; 1.43 | 1.26; 1.18; 1.18 | 1.25; 1.23; 1.26 |
| 5202 | 1,141; 1,101; 1,145 | 2.41; 2.34; 2.42 | 1.47; 1.44; 1.45 | 1.20; 1.18; 1.14 | 1.23; 1.24; 1.23 |
| 5203 | 1,196; 1,122; 1,158 | 2.48; 2.39; 2.46 | 1.52; 1.47; 1.49 | 1.23; 1.19; 1.21 | 1.30; 1.22; 1.26 |

Over four layouts of the code on seed 1, on a busier machine, the means were 1.28 and, with the assembly, 1.32. A peer verifies a
block in 1.75, 1.75 and 2.00 ms, against 1.65, 1.67 and 1.66 (`BenchmarkLedger`). Building one takes 1.77, 1.83 and 2.49 ms,
against 1.65, 1.74 and 1.70.

Seeds 5201 and 5203 at first stopped the race, with either design. Each has a transaction with less gas than EIP-7623's least price
for input, which Larchain does not have. The race now leaves such a block out for every runner, and says so.

The floor is met, and twice as fast is not. The race's geth verifies nothing and decompresses nothing. Twice its speed is about
580 µs, of which replay alone takes 480. Verifying adds 310 µs, and unpacking code 180.

## A fourth pass

The machine has no instruction counters, and its load was 70 to 180. So rival builds ran on the same core at the same time, each
looping over 100 blocks, and the measure was CPU time for each trace. Two copies of one build then agree within 1%. The placement of code
still moves a build by about 2%. The processor was a Zen 5.

### The inner loop

The loop's samples lay just after its jump table. Each figure is the time to trace from trusted state, with commit b083fb2 as 1, on three cores.

| dispatch | time | kept |
| --- | --- | --- |
| the jump table, with one test for both ends of the stack | 0.99; 0.99; 0.99 | as part of the chosen row |
| that, and `PUSH2` fused with its jump | 0.97; 0.97; 0.97 | no |
| that, with no table: a chain of tests in order of frequency | 0.91; 0.93; 0.96 | no |
| that, with tests for five families of opcodes, and the table for the rest | 0.87; 0.86; 0.95 | no: fusing needs the rules of jumps twice |
| **those tests and the table, no fusing, one check of the stack for the table's cases, and calls made from inside the loop** | **0.90; 0.91; 0.96** | **yes** |
| the same, with all arithmetic in the loop's own switch | 0.91; 0.93; 0.94 | no |

The first pass took a jump table for the best dispatch, and the second found calls inside the loop too dear. Here neither held. The likely
reason for the first is that a trace runs 4,400 distinct instructions, which is more than the processor can remember targets of one jump for. That
was not confirmed, and no other processor was tried. Fusing was tried again on the chosen loop, and gave 0.4% of a verified trace.

### A fault in the third pass

Since that pass the loop had looked at its gas only when it jumped or stopped. So a call with 20 gas could run 24,000 `JUMPDEST`s before it
failed. The answer was right, but one transaction that repeats such a call took **5.6 s**, for every peer and client that replayed it. The loop
now looks before each instruction, and that transaction takes 75 ms. `TestInnerLoopStopsWhenItsGasIsSpent` fails on the old loop.

### The tape, and the rest

Figures are the change in time, for a trace with code to decompress and for a peer's check of a whole block. Those marked * are means over six
layouts of the code, and the others are the median of three cores.

| change | trace | peer | kept |
| --- | --- | --- | --- |
| plan the nodes in rounds, with no queue (`rounds`) | 0% | -1% | no |
| plan each run of levels as one job with a list of steps (`steps`) | 0% | -2% | no |
| a loop of its own for proving, beside the batch (`lanes`)* | -4% | -2% | no: it is a second scheduler |
| **a job works out its next node as it goes; a new root skips to the next fork*** | **-2%** | **-4%** | **yes** |
| the same, writing each hash straight into the next round's input* | 0% | -2% | no |
| index an entry's branches by level, and not in a list | +1% | +3% | no |
| hold slots as words, under a pointer to their account (`slots`) | +1% | -1% | no |
| keep the paths of reads, so as not to hash written keys again (`paths`)* | +1% | -1% | no |

Cheaper plans gained little. Planning between hashes gained more, presumably because the processor is then waiting anyway.
The rows with a name, and `fuse`, are patches in `experiments/replay` at commit eb901ea. `paths` and `fuse` apply to 4ae6420, and the others to ead5b62.
The code of the other losing rows was not kept.

Together, over six layouts, a trace takes 6% less time (4 to 8%) and a peer's check 11% less (9 to 14%).

## Where it stands

`go run ./race -rounds 15 -seed N`, three times on each of three new seeds, in turn with commit b083fb2. Figures are speeds, with geth's as 1.

| seed | geth, µs | from trusted state | verified | with all code decompressed first | that, before |
| --- | --- | --- | --- | --- | --- |
| 6301 | 1,190; 1,590; 1,152 | 2.68; 3.09; 2.68 | 1.60; 1.73; 1.55 | 1.27; 1.40; 1.25 | 1.22; 1.18; 1.21 |
| 6302 | 1,106; 1,083; 1,099 | 2.57; 2.63; 2.62 | 1.54; 1.53; 1.52 | 1.23; 1.23; 1.22 | 1.29; 1.13; 1.16 |
| 6303 | 1,300; 1,437; 1,217 | 2.83; 3.04; 2.77 | 1.61; 1.75; 1.58 | 1.28; 1.35; 1.28 | 1.18; 1.12; 1.24 |

A busy machine slows geth most, so the figure to go by is 1.22 to 1.28.

With the portable hash forced, six layouts gave 0.98, 1.00, 1.01, 1.04, 1.10 and 1.19, so that path is level with geth and has no margin. The default
layout gave 1.10 to 1.30 in 18 runs, but its geth never ran in under 1,267 µs, so those flatter it.

Twice as fast is out of reach with these formats and libraries. It is about 550 µs, and a trace takes 900. Zstandard, SHA-256 and Keccak take about 40% of
that inside their libraries, so all the rest would have to run nearly three times as fast.

## With a meter

The VM now counts its work and memory for [the gateway's budget](gateway-budget.md), and an execution no longer keeps its output. `go run ./race -rounds 5` on seeds 7101 and 7102, beside b6ef0fa under a load of 50,
gave 1.29 and 1.40 with code to decompress, against 1.41 and 1.30. That is noise, so the cost is not known, nor is there a gain. A new profile had no function over 14% of a verified trace, and the same three libraries
under it. [Skipping earlier transactions](skipping-proofs.md) would save 3% of replay. Twice geth's speed stays out of reach.
