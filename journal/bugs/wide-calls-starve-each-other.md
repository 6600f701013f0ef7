# Calls that read many slots starved each other

**Found by** a tester, which is a model, on real processes.

**How it showed.** One call of 900 slots took 3.5 s. Of 4 or 24 such callers at a gateway, none was ever answered.

**Cause.** Each call kept 48 reads on their way. The budget puts one request first for cores and memory, but the scarce thing here was the peers' time.

**Fix.** A call that lacks 48 keys or more measures its pace ten times in its timeout. If that is too slow for what it lacks, it takes the lead.
Other such calls then drop their reads and wait, unless they lack under a quarter as many. A leader that gets nothing gives up the lead, and one that was late already loses it to a fresh one.

**Designs that were dropped on paper.** A fixed limit on all reads would slow a gateway among many peers, where round trips are the bound. Oldest first serves, in a steady stream, only calls that are about to be refused.
To stop the others without dropping their reads leaves 4 s of work ahead of the leader.

**The fix caused a bug,** which a second tester found. Of three calls of 800 slots with idle peers 150 ms away, two waited for nothing and were refused. A count of keys that come in bunches was too low, and a quarter of slack was demanded.
The pace now also uses the time that each key takes, no slack is demanded, and a lead that makes its holder no faster is given up (`TestALeadThatGainsNothingIsGivenUp`). Measuring up to the last key was tried first, and failed at 300 ms.
So did judging a call before its first keys could have come. It now gets twice the time if few have. Where a key takes over a fifth of the timeout, calls may still wait needlessly.

**Calls that need most of the timeout alone** were still all refused. Measuring cost the leader a fifth of its time, and it gave up the lead with 47 keys to go, which then queued behind a thousand others.
It now keeps the lead for those. And after a leader that had no time to spare, the next fresh call leads at once. The first round of such a crowd can still be refused: to hold calls back unmeasured would fail those whose bound is round trips.

**Tests.** `TestOfCallsThatEachNeedMostOfTheirTimeSomeAreAnswered`, `TestOfManyWideCallsSomeAreAnswered` and `TestAHopelessCallDoesNotGetOthersRefused`.

**Measured** with eight peers on one core, and 24 callers for 22 s. With 240 slots, which take 4.6 s alone, 3 were answered, and 1 with the final rule (5 of 13 with four callers); the release answered none. With 400, which take 5.9 s of the 7.5 allowed, still none was.

**Cost.** A leader loses up to the first fifth of its time, and what is queued at the peers by then. A slow wide call is run once more for each measurement.
