# With its estimate, a transaction succeeded and did nothing

- **Found by:** two testers (models). The second got 30 million for a call that needs 23,743.
- **Causes:** the search asked only that the outermost call succeed, so an inner call whose failure is caught was starved. And it began at the gas used, though an inner call that fails hard uses whatever it is given.
- **Fix:** a run must have the same calls, changes, logs and output as with ample gas. The search begins at the gas used, less what such calls have burnt.
  Trial runs read only what the first run read, so an estimate fetches nothing more, and a provider's gateway no longer estimates too.
- **Test:** `TestWithItsEstimateACallDoesWhatItDoesWithAmpleGas`.
- **Cost:** a contract that works until its gas is gone gets nearly all of it. Estimates can be above geth's.

## Records of the gas left

A contract that stores the gas left never has the same values, so some differences must be excused. Four testers (models) broke one probe after another:

| a difference was excused if | what broke it |
| --- | --- |
| one gas less changed the effects too | a proxy rounds that away for one input in 64: 30 million |
| 64 less than the ample amount did | a call with a fixed limit never sees that: 5 million |
| 64 more than the amount on trial did, twice | a rounded record: 30 million. And any record excused a flag beside it, so the transaction did something else |
| twice the gas did, twice | two thresholds passed for one record |

**Cause.** Each probe judged a run's effects as a whole, where records and tests are already mixed.

**Fix.** Three runs are compared instruction by instruction: with the gas on trial, twice that, and ample gas. They must take one path, and each computed word must be the same in all three or in no two.
A test has two outcomes, so it cannot pass for a record, even if it is a sign bit and not a comparison. Tracking which words derive from `GAS` was weighed, but needs a shadow of the stack, memory and storage, and misses such a bit.

**Tests.** `TestARecordOfTheGasLeftExcusesNoTestOfIt`, and four new rows of the first test. All failed before.

**Cost.** Only a call whose values differ pays: three traced runs, and up to 24 MB. Past a million computed words nothing is excused, so the estimate is high.

**Later.** A fifth tester got another outcome from `gasleft() / 20000 % 4`, which had three values. A record must now differ above its last byte (`TestAChoiceByTheGasLeftIsNoRecord`). So `gasleft() / 1000000` is a choice too, and gets a high estimate.

That too was beaten, and [one rule has replaced both](estimates-by-the-gas-left.md).
