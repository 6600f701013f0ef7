# One liar's slice held up the copying of all

**Found by** looping the tests: `TestInventedPeersDoNotSpread` failed about 1 run in 30, with tables 98.7% full after 30 s.

**Cause.** A round of copying waited for its slowest slice, and a liar's copy takes seconds to refute. So among liars a joining network had only about four rounds in 30 s.

**Fix.** While a round lasts, the slices of a small table that brought news are copied again every 2 s. In 16 runs tables were 99.6 to 99.9% full, against 98.7 to 99.9 in 60 before.

**Test.** That one.

**Cost.** More copies while a table of under 1,024 peers fills among liars or the dead.

**Wrong guesses.** Shorter waits between rounds changed nothing, and nor did looking up the peer's own ID beside the round.
