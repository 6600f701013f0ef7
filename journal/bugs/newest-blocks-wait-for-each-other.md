# After a restart, the newest block waited for 31 others

**Found by** looping the tests: `TestNewestBlocksGoFirstAfterARestart` failed 4 runs of about 340, with nothing new stored in 15 s.

**Cause.** The newest 32 blocks go out as one wave, and are stored together. That was meant to be a few seconds of a slow line. At 5 Mbit/s it took 8.5 to over 15 s, which is more than the time between blocks.

**Fix.** The wave has 16 blocks. It took 5.3 to 11 s in 60 runs.

**Test.** That one.

**Cost.** A bridge that falls over 16 blocks behind leaves the older ones to the backfill, where they go first.
