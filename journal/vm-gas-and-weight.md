# Ethereum's gas prices, and a separate limit on weight

## The problem

The VM needed gas prices. They had to keep every block's bundle within an item's 15 MiB, and leave geth usable
as an oracle.

## Options

Neither was built twice; the choice rests on this arithmetic.

**Prices of our own, high enough to bound the witness.** Touching an account loads its code, up to 24,576 bytes,
because `prestateTracer` prints it. At Ethereum's 2,600 gas for a cold account, one transaction of 30 million gas
can pull in 280 MB. Charging for code by the byte would fix that. But then gas differs from geth's at every
call. Out-of-gas failures fall on different steps, `GAS` pushes different words, and the oracle has to mask them
all, in just the cases where a VM is most likely to be wrong.

**Ethereum's prices without refunds, and a limit on a block's weight** (chosen). Weight counts the keys and code
that a block reads. A transaction that would pass the limit is left out of the block, as one over the gas limit is.
It costs a counter, and warm and cold tracking: one stamp on each state entry.

## What it gave

The oracle compares traces as strings, with each step's gas. It masks three things: the total gas used (checked
apart, before geth's refund), `refund` in steps, and the fee recipient. 15,127 fuzzed blocks of four transactions,
under 16 sets of tracer options, showed no difference. Four deliberate faults (a wrong threshold for `SSTORE`'s
2,300 gas, a wrong log index, and two in what `prestateTracer` lists) each failed it.

## Surprises

- Pricing an `SSTORE`, or a `CALL` with value, reads state before it is known whether the step can be paid for.
  That read must be on the tape, yet geth's `prestateTracer` does not list it. Hence `PriceOnly`.
- The first version checked Ethereum's limit of 1,024 nested calls. With 30 million gas no program gets past 600,
  so the check went, and a test holds the bound.
- geth's traces changed between 1.17.10 and 1.17.12: the later one's source gives a faulting step an `error` and
  zero `gasCost`. The oracle was pinned to 1.17.10, until [Ethereum's bundles](ethereum-bundles.md) needed the later one.
