# A choice that was computed into a record of the gas left was lost

**Found by** a tester, which is a model, trying [an earlier fix](estimates-by-the-gas-left.md).

**How it showed.** A contract logs `choice * 2**40 + gasleft()`, and the gas left makes the choice. With its estimate it chose differently than with ample gas.

**Cause.** The sum has another value for each amount of gas, so it passed for a record. Only the operands of `OR` and `SHL` were judged alone.

**Fix.** Two rules replace that list of instructions.

- Wherever arithmetic joins two words that both differ from the ample run's, each is judged alone. A word that comes from one choice alone is still a choice, and is caught where it has an effect.
  A result that is a rounded dividend plus a constant, as `g - g % 100` is, joins nothing.
- A word that equals the same reading of `GAS` in both runs is a record, with no search. Most contracts record just that, so they no longer pay for 64 runs, and their work does not matter.

All traced runs of one estimate now share one bound on work. Past it nothing is excused, so the estimate is high where it was refused.

| not built | why |
| --- | --- |
| judge each instruction by itself, from two runs, with no search | a choice can also come from an unaligned load, a table or a subtraction. The search sees those, and this would give wrong answers |
| judge every computed word | a late `gasleft() * 63 / 64` that is only compared would need the search, and so get ample gas |

**Wrong first steps,** which comparing with the old code showed. A rounding had to be exact, so `gasleft() - gasleft() % 100` got 30 million. And plain readings were left out of the search,
so a rounded record that happened to equal its reading in the first trial was a choice in the later ones. To search for those that are only operands then lost an early record before much work.

**Tests.** `TestAChoiceThatIsComputedIntoARecordIsKept` fails without the fix, as do two new rows of `TestWithItsEstimateACallDoesWhatItDoesWithAmpleGas`.
The scripts `batches/estimate_of_{an_early,a_late,a_limited}_recorder.py` now pass.

Old and new code estimated the same generated contracts. These mix 6 kinds of choice with 17 kinds of record in 9 ways, among tests, limited calls and loops.

| contracts | same estimate | choice lost, and now kept | right before, and now higher | slowest, old and new |
| --- | --- | --- | --- | --- |
| 3,000 light | 2,317 | 674 | 8 | 0.08 and 0.10 s |
| 200 with up to 20 million gas of work | 167 | 32 | 0 | 7.1 and 4.4 s |

One call of each set fails with any gas. Seven of the eight higher ones have a choice that the old estimate kept only by luck. The eighth logs `g - g / 64` behind a limit of 2,300, where `g / 64` has too few values.

**Cost.** Those estimates took 20 to 35% more processor time in all, on shared cores. A course can take 16 MB, where it took 8. Arithmetic fills it too,
so a call that records its gas and then spends over about 12 million on nothing but arithmetic gets ample gas.

**The fix caused two bugs,** which a new tester (a model) found. Both are mended, with a row each in those tests, and the table above came out the same.

- An early record, much work and then a call with `gasleft() - gasleft() / 64` got 30 million. Operands are now judged only if a doubtful effect follows them.
- A choice in the modulus of `ADDMOD` was lost. That operand is now judged.

**Left.** A choice that picks one of several records from a table, or a byte to copy into one, is still lost: `batches/choice_reaches_a_record_unseen.py`.
To catch it, the offset of every load, copy, hash, log and call would have to be judged. That would fill a course sooner, and was not tried.
A call that computes a record from its gas after 2 million of work still gets ample gas: `COMPUTED=1 batches/estimate_of_a_late_recorder.py`.
A record is still told by sampling, so a choice among many thousands of outcomes passes for one.
