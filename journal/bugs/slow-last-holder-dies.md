# A slow last holder dies before it is copied

**Found by** the simulation: one day lost 30 items, and an older run of 1,000 days lost 284. Neither can be replayed, since any change to the planner draws the days afresh. The fourth release's planner loses nothing on the first one's seed, 1984.

**Cause.** Seven hosts die together, and then the eighth, whose line carries 100 kbit/s. No repair can save what that line has not had time to send. So the question is only whether repair wastes any of it.

**Measure.** `TestASlowLastHolderNeedsOnlyItsLinesTime` compares the time to a second copy of everything with the least that is possible: 14.5 s to notice the deaths, and each byte once. A fifth of the peers lie.
On 3 or 4 seeds of 96, repair took about 30 s more than those 123 s.

**The waste.** The first puller to ask got the line for a batch of 41 s, though it had passed no audit. It was a liar, and sound pullers that asked 2 s later were refused until it was done.

**Fix.** The holder breaks such a reply off for a sound puller, unless it is half done or nearly over. To make the first puller wait instead would leave the line idle whenever all recruits are new.
What went to an unproved puller also counts as a copy once that puller passes, so it is not sent again. [Another waste](recruit-gives-up-on-a-busy-holder.md) was fixed earlier.

**Wrong guess.** The trace showed the puller giving up after 31 s, and I first made it go on. It was the liar, so the rescue took 10 s longer.

**Test.** `TestASlowLastHolderTakesItsLineBackForASoundPuller` on the real transport.

**Cost.** An honest newcomer, which has nothing to be audited on, can lose up to half a batch.

## The wait for a partition

One seed of 96 was still late. Half of the network had died, so the holder could not tell that from the small side of a partition, and left its line idle for 27 s.

**Fix.** A last holder whose uplink is known to be under 256 kbit/s does not wait. The first test now passes on all 96 seeds, and has left the build tag `open`.

**Rejected.** Letting every last holder begin with one shard. That also passed the 96, but a partition of half a minute then copied up to 800 KB, where it must copy nothing.

**Cost.** In a short partition, such a holder sends up to 900 KB for nothing. One with no `--upload-limit` that has never filled its line does not know its speed, and waits as before. `TestASlowLastHolderThatDoesNotKnowItsSpeedNeedsOnlyItsLinesTime`, under the build tag `open`, shows that: 151 s, where the line needs 123.

**What no fix can do** is to save the rest if a holder dies before its line has sent each byte once.
