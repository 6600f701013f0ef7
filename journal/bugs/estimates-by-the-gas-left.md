# Two more uses of the gas left defeat an estimate

**Found by** a tester, which is a model, trying the fixes to estimates on real processes. **Both are open,** and no fix has been tried.

| how it shows | cause, by reading | script |
| --- | --- | --- |
| Storing `g - g % 100` of the gas left is estimated at 30 million, and needs 43,200. The fourth release has it right | A word under 256 that differs between runs counts as a choice | `outside/rounded_record_30_million.py` |
| `gasleft() & 0x3000` gives another value with its estimate than with ample gas, as in the fourth release | Any three values that differ above the last byte count as a record | `outside/choice_above_last_byte.py` |
