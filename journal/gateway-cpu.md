# The CPU of an uncached trace

**Decision.** Take out the client's own waste, and leave replay as it is. No compiler for hot contracts, and no profile-guided build.

## The problem

A gateway's core gave 1.06 to 1.28 times the first release's uncached traces, where the goal was 1.5 and the aim 2. That spread was the first clue: one build was fast on one run and slow on the next.

    cd experiments && go run ./gatewaycpu OLD NEW

starts a devnet of 24 peers for each program, and a gateway with `GOMAXPROCS=1` on each. They take turns at the same bursts of 1 to 16 callers, and every answer is compared with the archive's.
On a busy machine one build's figure moves between 2.3 and 5 ms, and two copies side by side agree within 4%. So only figures of one run compare.

## The roofline

The floors are estimates, from counts and from each library's speed on a quiet Zen 5 core. The shares are from a profile of the gateway's process after the changes below.

| for one trace | count | floor, µs | share of the profile |
| --- | --- | --- | --- |
| instructions | 43,000 | 110 | with state, calls, logs and receipts: 30% |
| SHA-256: nodes two at a time; keys, leaves and bodies | 3,000; about 700 | 170 | with reading the tape: 18% |
| Keccak | about 150 | 45 | 2% |
| code that is not cached | 9 KB | 35 | 3% |
| AES-GCM, and two copies | 95 KB | 45 | with framing: 11% |
| system calls: 6 asks, their ends, the replies' trains, and HTTP | about 25 | 170 | 10% |
| key agreements | none among 24 peers, whose sessions are kept; up to 6 among 20,000 | 0 to 210 | |
| planning, JSON and HTTP | | 40 | with the collector and the scheduler: 26% |
| **all** | | **about 600** | |

No function has over a tenth. Verifying and replaying are half, and [four passes](replay-speed.md) have been over them.

## What each change gained

| change | gain by itself |
| --- | --- |
| a grudge reorders a shortlist, and does not widen it; guides are worked out only when needed; the cache of code moves one entry for a use | 4,660 to 3,700 µs, side by side. The last two were 6% of the profile |
| jump targets stay with a cached contract; hashes are found among kept blocks by 4-byte prefixes | 3,700 to 3,631 µs, which is within the noise. They were 1.7% and 1.4% of the profile, and the first was 3.6% of a peer's check |
| garbage, by all of those | 470 to 325 KB a trace |
| profile-guided optimisation | 2,406 to 2,513 µs; not kept |
| `GOGC=1600`, not 400 | 2,406 to 2,333 µs, for three times the heap; not kept |

**Grudges were the spread.** A peer that is late once is distrusted for 10 minutes, and a shortlist with under four trusted peers was asked whole. A light client
never gets there. A gateway makes 400 traces a second, so on a busy machine four fifths of the peers on its shortlists were distrusted, and it asked 16 peers for a trace in place of 6.
My first guess was that the devnet's hints had not spread yet. That is also true for its first minute or two, so the command waits.

## The first time beside the first release

Commits 7bd8610 and b6ef0fa, on a machine of their own with 32 AMD EPYC threads, on seeds 7301 to 7303, which no tuning had used. The gateways had one chain, and three draws of 2,919 traces, all answered rightly.

| | the first release | now | ratio |
| --- | --- | --- | --- |
| uncached traces for a gateway's core-second | 340; 368; 373 | 474; 529; 536 | 1.39; 1.44; 1.44 |
| geth's time over Tracewell's, with all code to unpack (`go run ./race -rounds 7` in `oracle`) | 1.27; 1.19; 1.28 | 1.24; 1.28; 1.26 | unchanged |
| the same, with the code unpacked already | 1.62; 1.51; 1.58 | 1.55; 1.57; 1.56 | unchanged |
| a peer's check of a block, ms (`BenchmarkLedger/verify`, seed 1) | 2.57; 2.23; 2.38 | 2.30; 2.11; 2.09 | 5 to 12% less |

**The goal of 1.5 was missed**, by 4 to 7%. A trace takes 1.9 ms, about three times its floor. The race starts each trace with no code, so kept jump targets do not help it.
The check's benchmark keeps every blob between rounds, so it flatters a real peer, which keeps only the most used.

`BenchmarkHeavyCallers` ran once there, and passed its 11 trials. The gateway peaked at 357 MB (the largest blocks), and the slowest ordinary request took 0.45 s (beside the logs).

## A second pass

By eaef0ae, [two gains in replay](translation.md#the-other-trials) had brought the ratio to 1.52 to 1.55 on a busy machine. `perf` then showed that many samples lie just after a load: up to 16 fetches
share a core's cache, and each trace pushes 300 KB of new memory through it. So this pass went after pointers and garbage.

Replay was timed by `go run ./replay`, with rival builds on one core at once, as the mean of three layouts of the code. The gateway was timed by `gatewaycpu`, with all rivals on one devnet and one layout each.
Two copies of one build agree within 1.5% there, but a layout alone seems to move a build by 2%.

| change, by itself | replay, all code new | replay, code kept | the gateway | kept |
| --- | --- | --- | --- | --- |
| **accounts and slots in a chained table of words, not in maps of bytes** | -2.6% | | -4% with the next two | yes |
| **a tape's read starts from a table of first bytes** | -1.2% | -1.6% | | yes |
| **remembered Keccak hashes are words, behind a tag** | -0.3% | -0.5% | | yes |
| **a reply's parts stay in the list that they came in, and share one record of their origin** | | | -3.9% | yes |
| **one buffer for the transactions that are passed**; with two smaller savings, about 170 of 700 allocations | | | -0.2% | yes, for peers' garbage |
| touch a part's bytes before reading its tape | +0.5% | +0.8% | 0% | no |
| `SLOAD` and `KECCAK256` without their quotes | -0.6% | -1.8% | | no: their prices would be written twice |
| jump targets in the frame, and tables of bytes for the stack's needs | 0% | -1.3% | | no: within the noise |
| check a new jump target inside the loop | +0.9% | +2.2% | | no |
| short frames share an allocation | | | 0% | no |
| a smaller buffer for a reply, and fewer looks at its progress | | | 0%; +1.8% | no |
| rank the cache of code less often | | | -2.4%; -1.1% | no: within the noise |
| a cache of 16 MB, not 2, on top of that | | | 0% | no: a read names only 256 contracts |
| refit the client's place a fiftieth as often | | | -2.7%; -2.6% | no: only a trial of what it costs. Its share of the profile is 0.8% |
| huge pages for the heap | | | 0% | no |
| `GOGC` of 300 or 100, not 800 | | | +2%; +9% | no |
| profile-guided optimisation, again | | | +5% | no |
| **all that was kept**, in three runs | | | **-3.7%; -6.2%; -5.2%** | |

The gateway's rows add up to 8%, and together they gave 5, so some of each was luck of the layout. The code of the losing rows was not kept.
`gohashtree` v0.0.5-beta and `hashtree-bindings` v0.2.6 were read for the 16 lanes. Both prefer the SHA instructions too, and neither has a switch.

| where a trace's time goes now | share | floor, µs |
| --- | --- | --- |
| SHA-256, Keccak, Zstandard and AES-GCM, inside their libraries | 23% | 295 |
| the VM and the tape, without those | 30% | 110 |
| the kernel: on loopback a send also delivers the packet and wakes its peer | 13% | 170 |
| the rest: the transport, planning, HTTP, copies and allocation | 34% | 40 |

The aim of 2 needs a quarter less time again. In the last row the largest single costs are copying and clearing memory, at about 2% each. Opening a reply's pieces straight into its frames might save 4%.

## Beside the first release

Commits b59d59a and b6ef0fa in turns, on a machine of their own with 32 AMD EPYC threads, on seeds 8101 to 8103, which no tuning had used. Each gateway gave about 2,940 traces a seed, all of them right.

| | the first release | now | ratio |
| --- | --- | --- | --- |
| uncached traces for a gateway's core-second | 366; 312; 322 | 552; 477; 515 | 1.51; 1.53; 1.60 |
| geth's time over Tracewell's, with all code to unpack | 1.25; 1.36; 1.23 | 1.36; 1.33; 1.29 | |
| the same, with the code unpacked already | 1.55; 1.63; 1.52 | 1.73; 1.68; 1.70 | |
| the same, from trusted state | 2.60; 2.45; 2.56 | 2.96; 2.90; 2.98 | |

Both musts hold in every run, but by only 1% and 3% in the worst. **Both aims of 2 are missed.** The first release's 1.36 came in a run in which geth was slowest.

`BenchmarkHeavyCallers` now tries the other tracers too. On three cores of a busy machine it passed its 14 trials, with 350 MB and 0.32 s at most.

## Not built

**Translating hot contracts.** Eight contracts run 85% of all instructions, and three quarters of those are pushes, pops, swaps and jumps that a register form would not need. But a block's 85,000 instructions
would still be about 44,000 steps, with the moves at each of its 7,000 exits. That would save perhaps 5% of a trace, for a second copy of the chain's rules that runs only when a cache is warm.

**Keeping no executions of earlier transactions** would save about 4%. A gateway would then fetch a block again for a transaction that it has already replayed.

**Sixteen lanes of AVX-512** might halve the tree's hashing, which is 8% of a trace and 21% of a peer's check. `gohashtree` prefers the SHA instructions where there are both, and has no switch.
