# After a mass death, a last copy waited four minutes

**Found by** a review of the guarantees, by a model. The exception had been added to them after failing runs.

**How it showed.** With three quarters of the peers dead, a shard had two copies after 45 s, and five after 4 minutes.

**Cause.** A peer that heard under a third of the network took itself for the small side of a partition, and made one copy a minute.

**Fix.** No peer can tell the two apart, so it now takes the reading that risks no data: five copies as after any other silence, and only the last three slowly.

That left a second or two of the 45. The wait for a short partition began when a shard's own first holder was missed, up to 14 s after the deaths.
It now begins with the first of all the partners that fell silent together, and lasts 27 s. Just before it ends the sample is pinged again, and if most are back the wait goes on.

**Cost.** The small side of a partition that lasts over 30 s makes five copies of all that it has. Ten peers of 60 grew 3.8 times in 75 s, where they used to stay under twice.
The two tests that held it to that contradicted the promise. They now hold it to that for 30 s, and to five copies after.

**Test.** `TestAMassDeathHoldsBackNoRescue` in `internal/replica/repair/sim` failed on 40 seeds of 40, and passes on 100 with 4 s to spare.
