# Damage between two polls left a last copy alone for five minutes

**Symptom.** In the simulation, on full cores in a new network's backfill, four of an item's five holders found it damaged a second after it was written. In 2 seeds of 4 it was on under five hosts for 283 and 293 s.

**Cause.** A peer that finds damage owes a sync to each holder that may have more. It judged that by the summaries that it had, and on full cores those are up to 2 minutes old.
They did not show the item, so the debt counted as paid. The last holder had never seen the others claim the item either, so it saw no loss.

**Fix.** A peer that finds damage, or comes back from a pause, asks every partner for a new summary, and is in step with none until that has come. The same case takes 2 or 3 s, in 16 seeds.

**Test.** `TestWhatIsLostBetweenTwoPollsIsRescued`.
