# A slow last holder dies before it is copied

**Found by** the simulation: one day lost 30 items, and an older run of 1,000 days lost 284. Neither can be replayed, since any change to the planner draws the days afresh. The fourth release's planner loses nothing on the first one's seed, 1984.

**Cause.** Seven hosts die together, and then the eighth, whose line carries 100 kbit/s. No repair can save what that line has not had time to send. So the question is only whether repair wastes any of it.

**Attempt.** `TestASlowLastHolderNeedsOnlyItsLinesTime` compares the time to a second copy of everything with the least that is possible: 14.5 s to notice the deaths, and each byte once. A fifth of the peers lie.
Of 96 seeds, 93 were within a tenth of that. Three took 32 to 38 s more than their 123 s. That is nearly one batch, so most likely one went twice, or to a liar that had yet to fail an audit. They were not traced.

One waste was found beside this, and [fixed](recruit-gives-up-on-a-busy-holder.md).

**This is open,** and that test is expected to fail on those three seeds. A holder cannot know that a puller will serve what it takes.
