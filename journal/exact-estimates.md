# An estimate keeps every effect, or is all the gas

**Decision.** `eth_estimateGas` accepts an amount only if the call, run with it, has exactly the effects that it has with ample gas: the same calls end the same way, with the same changes, logs and output. If no smaller amount that it tries does, the estimate is all the gas.

## The problem

A call that stores `gasleft()` has other effects with any other gas. To give it a low estimate, the estimator traced each word of a run and excused those that looked like *records* of the gas left: words with another value at each of 64 amounts. A *choice* by the gas left had to stay the same.

That is a guess about what a contract means, and [three](bugs/estimate-starves-a-caught-call.md) [rounds](bugs/estimates-by-the-gas-left.md) [of fixes](bugs/choice-computed-into-a-record.md) did not make it right.

| still wrong | how |
| --- | --- |
| a choice that picks one of several records from a table, or a byte to copy into one | with its estimate, the call picked another |
| `keccak256(seed, gasleft()) % 10000` | 9 seeds of 40 got 30 million, since two probes drew the same number. The other 31 got 43,185, and stored another value with it |

## Options

| option | wrong answers | high estimates | code |
| --- | --- | --- | --- |
| geth's: the least gas with which the outermost call succeeds | a caught inner call runs out of gas | none | least |
| the least gas with which the same calls succeed | any choice by the gas left | none | as now |
| trace words, and excuse records | the two above, and whatever nobody has tried yet | by chance, and after 2 million gas of work | 375 lines, two hooks in the VM, about 75 traced runs of a call |
| **identical effects** | none: the amount that is returned has been run and compared | calls whose effects depend on the gas left | none added |

We had turned the last down, because every contract that logs its gas would lose its low estimate. That weighed the wrong thing. Gas is free on Larchain, so a high estimate costs its user a share of a block at worst, and a misleading one changes what a transaction does.

## What went

`query/course.go` and `records.go`; the VM's `ErrSkip`, and its guesses at unread slots in `WithGas`. The tests that demanded a low estimate for a record now demand the same record. `TestACallRecordsWithItsEstimateWhatItDoesWithAmpleGas` fails on the tracing.
