# A caught panic was still named as the origin

Found by a tester (a model), with `try … catch Panic(uint)` and then an underflow in the caller, under all three of solc's pipelines.

**Cause.** [The first fix](caught-failure-as-origin.md) compared only where the return data was copied and where the revert began. Solidity reads a panic in two pieces to offset 0, and writes its own there too. We had tried only hand-made code.

**Fix.** The copy must be of the whole return data, and nothing may be written over it before the revert.

**Test.** `TestNoOriginIsClaimedThatTheStepsDoNotShow`.

**Cost.** A failure that is copied in pieces is "origin unclear".
