# With its estimate, a transaction succeeded and did nothing

- **Found by:** two testers (models). The second got 30 million for a call that needs 23,743.
- **Causes:** the search asked only that the outermost call succeed, so an inner call whose failure is caught was starved. And it began at the gas used, though an inner call that fails hard uses whatever it is given.
- **Fix:** a run must have the same calls, changes, logs and output as with ample gas. The search begins at the gas used, less what such calls have burnt.
  A contract that stores the gas left never has the same values, so those may differ if 64 gas less changes them too and the gas used is the same.
  Trial runs read only what the first run read, so an estimate fetches nothing more, and a provider's gateway no longer estimates too.
- **Test:** `TestWithItsEstimateACallDoesWhatItDoesWithAmpleGas`.
- **Cost:** a contract that works until its gas is gone gets nearly all of it. Estimates can be above geth's.
- **What the fix broke:** it first tried one gas less, which a proxy rounds away for one input in 64. A new tester (a model) then got 30 million. `TestARecordOfTheGasLeftBehindAProxyNeedsLittleGas` has that.
  Such a record behind a call with a fixed gas limit, or after a call that burns its gas, still gets an estimate that is too high.

## Behind a call with a fixed limit

A tester (a model) found that a record of the gas left was still estimated at 5 million there, since the probe took its 64 gas from the ample amount, which such a call never sees.
The probe now adds gas to the amount on trial, twice. The test is `TestARecordOfTheGasLeftBehindAFixedLimitNeedsLittleGas`, which failed before.
A further tester found that a rounded record escaped steps of 64. Doubling the gas at each step cured that, but a third found that two thresholds then passed for a record, and gave another outcome. So that is undone, with its test case: too high an estimate does less harm.
Open: `batches/estimates_of_30_million.py`. And a record of the gas left excuses any other value that differs at the same cost.
