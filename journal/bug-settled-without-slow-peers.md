# A backfill settles without peers that are too slow for an offer

**Found by** a tester, which was a model, on real processes. Of 7 sound peers, two had 1 Mbit/s. `bridge --to` ended after 62 s with 50 MB settled, of which those two had 3 MB each. Every block was stored on five.

**Cause,** by reading. A peer whose offer overruns is down, as a dripper is, and a stored block waits for no peer that is down.
Before [a backfill went on past slow peers](bug-one-slow-peer-stops-a-backfill.md), the bridge was still waiting after 150 s. That fix was kept, since its fault could stop a whole backfill, and repair fills these gaps.

**Open.** Waiting for peers that lag but still work mended the case at 2 Mbit/s. Nothing more was tried. The test is `blackbox/cases/operator/settled_on_five.py`. It showed the fault in three runs. In a fourth the bridge did wait, and the script ended with no verdict after 420 s.
