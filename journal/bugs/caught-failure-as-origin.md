# A caught failure was named as the origin of a later one

Found by a tester (a model), with `try this.silent() {} catch {}` and then a bare `require`.

**Cause.** A call "passed the failure up" whenever its output equalled its last call's, and two empty outputs always do.

**Fix.** The steps decide: the call must copy the return data and revert with that very memory, with no use of storage in between. Otherwise the same
output is marked "origin unclear", and the status says "or below it".

**Test.** `TestACaughtFailureIsNotTheOriginOfALaterOne`, and the page's tests.

**Cost.** A transaction with such a failure runs once more for its readable trace.

**Not built.** Claiming nothing for empty outputs alone would lose the origin of every inner "out of gas", and still be wrong for two equal messages.
