# Precompiles went on running after their caller had left

**Found by** reading, for work that a library does after the meter has ended.

**Cause.** geth ends a cancelled run only at a jump, and a precompile's work was counted once it had run. Code with no jump could go on calling them until its gas ended.
Before Osaka, `modexp` with a modulus of 8 bytes takes 60 ns for each gas, so that is 3.6 s in a block of 60 Mgas.

**Fix.** A precompile's gas is counted before it runs, so its request can wait or be refused first, and none runs once the meter has stopped. `ecrecover` is left as it is, since geth looks for further methods on it.

**Left.** One call that has begun cannot be interrupted.

**Test.** `TestNoPrecompileRunsOnceItsCallerHasLeft`.
