# Three more uses of the gas left defeated an estimate

**Found by** testers, which are models, trying [the fixes to estimates](estimate-starves-a-caught-call.md) on real processes.

| how it showed | cause |
| --- | --- |
| `gasleft() & 0x3000` gave another value with its estimate than with ample gas | any three values that differed above the last byte passed for a record |
| Storing `g - g % 100` was estimated at 30 million, and needs 43,200 | every computed word was judged, and the remainder counted as a choice |
| `seen[gasleft()] = true` got 30 million | solc loads the slot first, and an estimate reads only what ample gas reads |

**Fix.** One rule replaces the three runs and the last byte. With its estimate a call takes the same path and leaves the same words, but for records: words that have another value for each of 64 amounts of gas.
No choice among fewer outcomes can pass, and a larger one that repeats is very likely to show twice. Arithmetic is no longer judged. Comparisons and the operands of `OR` are, so a field that is packed beside a record counts alone.
A slot that was not read may be loaded if its word only goes back into such a slot, since then no content could change anything else.

| not built | why |
| --- | --- |
| excuse nothing, and refuse or give all the gas | every contract that logs its gas would lose an estimate that the fourth release gave |
| fetch the slots that a trial reads | the JavaScript package gets one file for a call, and released files lack those proofs |

**A wrong first step.** The 64 runs took 33 s after a caught endless loop. They now skip a call that has burnt its gas; the run that accepts an amount skips nothing.

**That fix caused three bugs,** which a new tester (a model) found within the hour.

| how it showed | fix |
| --- | --- |
| A call that logs its gas and then computes for 11 million was refused, where it had taken 0.9 s | Those runs end at the last word in question, and behind 2 million of work no record is looked for. To try fewer amounts there lost a choice of 14 outcomes, and was undone |
| Of two records, one behind an inner call's limit, that one counted as a choice | A word that stops changing is tried again in the range where it changes |
| A choice that is shifted and added to a record was lost | The operands of `SHL` are judged too. One that is multiplied and added [was fixed later](choice-computed-into-a-record.md) |

**Tests.** `TestAChoiceByTheGasLeftIsNoRecord` and two rows of `TestWithItsEstimateACallDoesWhatItDoesWithAmpleGas` failed before. `TestAnEstimateRestsOnNoGuessAtASlot` guards the load.
The scripts are `outside/choice_above_last_byte.py`, `rounded_record_30_million.py`, `gas_left_chooses.py` and `batches/estimate_of_a_heavy_recorder.py`.

**What it left.** A call that recorded its gas only after that much work got ample gas: `batches/estimate_of_a_late_recorder.py`.

**Cost.** A call that records its gas is traced about 75 times, where it was about 20. Other calls pay nothing.
A record in units of over about 200,000 gas counts as a choice, and a call that looks into a slot that its gas names gets ample gas. Both estimates are high, and right.

A last tester (a model) found two more costs of the bound on a probe's work. A call that records its gas first, has an inner call run out of gas and then computes for 2.6 million gets 30 million (`batches/estimate_of_an_early_recorder.py`).
One with 1.9 million of work and records behind three nested limits takes 7 s, and is refused (`batches/estimate_of_a_limited_recorder.py`). The release estimated both. [All three scripts now pass](choice-computed-into-a-record.md).
