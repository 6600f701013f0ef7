# Two estimates of an Ethereum trace's size were far out

**Found by** a reviewer, which is a model, by comparing each tracer's result with its estimate. No program linked this code yet.

| how it showed | cause | fix |
| --- | --- | --- |
| 1 Mgas of `TLOAD` gave 600 kB from `erc7562Tracer`, and the budget was told of 8 kB in all | the estimate counted the transaction's slots once. That tracer lists slots for each call, transient ones too, and each look at another account's code | each such step counts for one slot |
| 2,000 storage reads with `"limit": 1000000` were refused as passing 128 MiB, with the advice to ask for less | each read was taken to show all the account's slots, while the count that notices the limit left storage out | the steps together count for at most the limit and one step |

**Tests.** `TestNoTraceIsLargerThanItsEstimate` and `TestALimitMakesAnyTraceOfStepsSmallEnough`.

**Cost.** `erc7562Tracer` is overestimated for a call that reads one slot again and again, by at most 1.4 bytes for each gas.

**What remains.** A call counts for a fixed 600 bytes, whatever its depth in `flatCallTracer` or its opcodes in `erc7562Tracer`, and `4byteTracer` counts for nothing. Gas bounds those to a few bytes each.
Without a limit, storage in steps is overestimated about twofold, so a trace of about 70 MB can be refused.
