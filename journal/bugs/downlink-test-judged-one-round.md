# A test of the downlink's order judged a single round

**Found by** repeated runs: `TestTheDownlinkGoesToTheUrgentAndTheOld` failed once in 96, then 5 times in 1,644, and in later runs 4 rounds of 6,900 missed.

**Cause.** Six failures were traced, and in each the call had its turn in time. In one the oldest call's ask got no answer, on a path that loses 0.3%.
In five the pace was above the line's speed, as it must be at times to find a faster line. The router overflowed, and the urgent call needed two or three rounds of repair.

**Fix.** The transport is unchanged, since no order of turns prevents either. The test now plays 100 rounds, with the same line, calls and bound, and 5 may miss.
The averages must also be under a third of the last call's, where one round had to be under half. So it is likelier than the old test to fail if 3 rounds in 100 miss or more, and less likely below that.
With the order of age reversed, or classes ignored, all 100 rounds miss.

**Cost.** The test takes 7 s, in place of 0.1.

**Not tried.** Pieces that are pulled again wait for no turn, and so may meet the same full queue.
