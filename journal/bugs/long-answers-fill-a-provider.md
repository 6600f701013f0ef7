# Long answers took a JavaScript provider to 4 GB, and ended it

**Found by** a developer, which is a model, auditing the memory that a contract's author chooses. The records had admitted 760 MB for one answer.

**Cause.** Each answer grew to 128 MiB in a doubling buffer of Go's, outside the budget, and all grew side by side. WebAssembly's memory never shrinks. The text was then copied four more times.

**Fix.** An answer is charged to the budget as it grows, which is now 512 MiB. It leaves Go in parts, which pass to the caller's thread without a copy.

| Node's peak in MB, one run each | before | after |
| --- | --- | --- |
| one endless trace | 489 | 271 |
| 8 at once | 2,040 | 660 |
| 30 at once | 4,188, and the verifier died | 708 |
| 6 answers of 100 MB, which the caller also holds | 3,114 | 1,019 |

Sixty calls at once that log, return, revert or nest as much as gas allows took 380 to 680 MB, before and after.

**Test.** `endless answers share bounded memory`, in `test/clients/package.test.mjs`.

**Cost.** Past the budget, the youngest are refused as busy: 17 of those 30, and 9 of 60 reverts of 3.7 MB each.

**Left.** Evidence that has arrived is not charged until its replay ends: up to 16 MiB for each open request. To charge it apart from the replay could fill the budget with files that have no room to run.
Heavy calls share one thread, and each runs three times: of 20 that hash 30 million gas, one was answered in 7.5 s.
