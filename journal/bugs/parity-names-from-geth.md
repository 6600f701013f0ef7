# `trace_transaction` called a write in a static call "Out of gas"

Found by a tester (a model).

**Cause.** It shared geth's table for `convertParityErrors`. geth reports that failure as `out of gas: write protection`, and leaves several others unconverted.

**Fix.** Parity's list has Parity's name for each failure that Parity knows. `flatCallTracer` still equals geth's. A call that fails for lack of funds keeps geth's text, since Parity has no frame for it.

**Test.** `TestParitysListHasParitysNameForEachFailure`.
