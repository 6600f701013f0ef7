# Translating contracts, and what else replay had left

**Decision.** The VM stays an interpreter. A translator to registers was built, and lost.

## The problem

A trace runs 43,000 instructions, and three quarters of them only push, copy, swap, drop or jump. [Four passes](replay-speed.md) had tuned the loop, and
[an estimate](gateway-cpu.md#not-built) put translation at 5%. The aim of twice geth's speed needed far more, so this time it was built.

    cd experiments && go run ./replay -as client    # or gateway, or peer

gives the processor time of a replay. Rival builds ran on one core at the same time, where two copies of one build agree within 1%. The processor was a Zen 5.

## The design

`experiments/replay/translate.patch` applies to commit fa7f221. It replaces the inner loop.

- Only paths that run are translated, one stretch at a time, with the stack known in advance. Shuffles, constant jumps and constant arithmetic leave nothing to run.
- A branch that has gone one way becomes a test, with a stub for the other way. A comparison and its jump are one action.
- Paths join again at some jumps, with return addresses as part of the key, so no return is a computed jump.
- Translations live in a bounded store in each pooled machine, so they need no lock. Whatever can fail goes to the step-by-step interpreter.

It passes the VM's tests and the comparison with geth. It was not fuzzed.

| for half a block | actions run | instructions translated | time, with the loop as 1 |
| --- | --- | --- | --- |
| first form; code kept from earlier blocks | 15,500 | 4,500 | 1.04 |
| first form; all code new | 15,800 | 11,900 | 1.16 |
| one file of registers, fused comparisons, fewer joins; code kept | 13,600 | 4,400 | 1.01 |
| the same; all code new | 13,900 | 12,200 | 1.15 |
| the same; a peer's whole block | | | 1.02 |

## Why it lost

The loop is only 22% of a replay. The actions took 13 of those points, since an action costs about twice what an instruction does: three operands to find, and 16 bytes to read in place of one.
Translating took the rest. Even a warm cache translates a tenth of what it runs, because many contracts are seen once. Keeping the loop for those, beside the translator, might save 6% of a replay, for two engines.

The wrong guess was that time follows the count of dispatches. A test in C did confirm the fourth pass's hunch: a table's jump costs 1 ns in a sequence of 1,024, and 7 ns in one of 4,096.

## The other trials

Figures are the change in a replay's time. Those marked * are means over three layouts of the code.

| change | all code new | code kept | kept |
| --- | --- | --- | --- |
| **no executions for the transactions before the one traced**: 66 KB less garbage | **-4.5%** | **-4.9%** | yes |
| **`PUSH2` and its jump as one, and constant prices for the commonest instructions*** | **-1.8%** | **-3.2%** | yes |
| cases of their own for `JUMP`, `ADD` and `PUSH0`* | | +2.4% | no |
| a long `PUSH` and its `AND` or `EQ` as one* | | +1.1% | no |
| one table of 4 bytes for an opcode's kind and stack* | | +0.8% | no |
| `SLOAD` without its quote* | | -1.3% | no: its price would be written twice |
| 2,048 remembered Keccak hashes, not 256 | +0.5% | 0% | no |
| proving the tape across parts, 192 entries at a time | -1.4% | -0.7% | no |
| that, with SHA-256 in the 16 lanes of AVX-512 (`lanes.patch`, on 7154119) | -6.7% | -8.7% | no |

Fusing the jump had been turned down four times. In one layout it again gave under 1%, and only the mean of three showed its gain.

The lanes take 30 ns for a node, against 57, and also save 7 to 11% of a peer's check. But `gohashtree` uses them only if its private variable is overwritten, and one part has too few
entries to fill them. So the VM would run code that is not yet proved, and a failure would no longer name its sender. The patch does neither safely.

## What is left

With all code new, SHA-256, Zstandard and Keccak take over two fifths of a replay. Twice geth's speed needs all the rest to take about two fifths of its present time.
