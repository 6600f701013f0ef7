# Skipping the proofs of earlier transactions

**Decision.** Not built. The sound rule saves 6% of a trace's bytes, and holders would have to replay a block to serve it. The wider rule is unsound, and would save only 7%.

## The idea

To trace transaction `i`, a client replays all before it, with their proofs. Three in ten of those change nothing but a nonce and balances. If the client could apply them without
their state, their stretches of tape need not be sent.

## What is sound

The client has each body, proved by its hash, and each receipt's hash. A sender can open a receipt that has no logs by giving its gas used. The block is valid, since its attesters signed it, and
Larchain has no fees, refunds, precompiles or `SELFDESTRUCT`.

1. **A transaction that failed** sets its sender's nonce to `nonce + 1`, and changes nothing else. The nonce is raised before the outermost call's snapshot, for a creation too, and failure undoes all after it.
2. **A call that succeeded, and used exactly its intrinsic gas,** does the same and moves `value` from sender to recipient. Every instruction but `STOP` costs gas, and nothing is refunded, so at most a `STOP` ran.

Neither effect depends on the state. The client keeps it as a pending change, and adds it when a later transaction first reads that account from the parent's root. Transaction `i` itself always runs in full.
`TestTheSoundRulesPredictEveryChange` checks both rules on random programs.

## What is not

"It ran code, and changed only nonces and balances" is a claim that nothing commits to. Take a contract that writes 7 to slot 1, and then writes slot 0's value there. With 5 in slot 1, a call
changes nothing if slot 0 holds 5, and changes slot 1 if it holds 6. Body and receipt are the same in both cases (`TestAReceiptDoesNotShowThatNothingWasWritten`). A liar says that the first happened,
and the client then reads slot 1 with a valid proof against the parent's root, and traces a stale value. Only the state root after the whole block would show it.

## What it would save

`go run ./skipproofs -seed N -blocks 1500` in `experiments/` cuts each tape again without the skipped transactions, and averages the prefix over every transaction. Code is compressed. The figures are for seeds 1, 2 and 3.

| skipped | of transactions | KB without code | saved | KB with code | saved | replay saved |
| --- | --- | --- | --- | --- | --- | --- |
| nothing | | 116; 125; 120 | | 156; 168; 161 | | |
| failed | 3.1% | 113; 121; 117 | 2.4 to 2.5% | 153; 164; 157 | 2.4 to 2.5% | 3.3 to 3.6% |
| ran no code | 25% | 110; 118; 114 | 4.9 to 5.1% | 151; 162; 155 | 3.7 to 3.8% | 0 |
| **both** | 28% | 107; 115; 111 | **7.4 to 7.6%** | 147; 158; 151 | **6.1 to 6.3%** | 3.3 to 3.6% |
| all that changed only nonces and balances | 31% | 106; 114; 109 | 8.4 to 8.6% | 145; 156; 150 | 7.3 to 7.4% | 4.7 to 5.0% |

A quarter of the transactions are a twentieth of the bytes: a coin transfer reads two keys, and the nodes near the root that it opens must be sent with the next transaction instead.
The savings are a little too high, since a skipped transaction that is itself traced needs its proofs after all.

## Why it does not pay

Ten KB is 1.5 ms on a 50 Mbit/s line, or 1% of a warm trace.

A holder cannot just leave parts out. Each tape entry starts at a node that earlier entries opened, so the rest must be cut again. That needs each entry's key, and the tape has no keys: replay supplies them.

| way | cost |
| --- | --- |
| replay the prefix for each request | about 0.9 ms (`oracle/race`), where the aim for all that peers spend on a trace is 0.4 ms |
| store the lean tape beside the full one | nearly twice the disk, since audits, repair and the last transaction need the full one |
| store the lean tape, and the skipped proofs apart | a new format of bundle, so every stored one must be replayed and written again. A part would no longer have one encoding |

It would be worth another look if bundles ever get a new format for another reason.
