# Arguments that geth takes were errors

**Found by** a tester, which is a model, on real processes. They were an input of over 128 KiB, an empty `data` beside `input`, an empty `value`, and a slot with no digits or no `0x`. An estimate that lacked gas had a text that viem does not know.

**Cause.** A block's limit applied to calls, and the parsers were stricter than geth's.

**Fix.** Each is as in geth. But a short slot still needs its `0x`, since `10` may mean ten.

**Test.** `TestArgumentsThatGethTakesAreTaken`, which failed without the fix.

**Cost.** An earlier JavaScript package takes the evidence of so long a call for a lie.
