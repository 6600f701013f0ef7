# Precompiles went on running after their caller had left

**Found by** reading, for work that a library does after the meter has ended.

**Cause.** geth ends a cancelled run only at a jump, and a precompile's work was counted once it had run. Code with no jump could go on calling them until its gas ended.
Before Osaka, `modexp` with a modulus of 8 bytes takes 60 ns for each gas, so that is 3.6 s in a block of 60 Mgas.

**Fix.** A precompile's gas is counted before it runs, so its request can wait or be refused first, and none runs once the meter has stopped.

**The same with `ecrecover`.** It and `P256VERIFY` were left as they were, since geth looks for further methods on `ecrecover`. A tester (a model) called it with no jump, for 55 Mgas.
A trace with a `timeout` of 50 ms ended after 0.58 to 1.4 s, and after 0.06 with a jump every 100 calls. Once a run has stopped its results do not matter, so every precompile is wrapped then.
It now ends after 0.05 to 0.06 s. A run that is not stopped pays for two closures.

**Left.** One call that has begun cannot be interrupted.

**Tests.** `TestNoPrecompileRunsOnceItsCallerHasLeft`, `TestNorDoesEcrecoverRunOnceItsCallerHasLeft`.
