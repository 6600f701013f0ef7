# A client asked every busy holder for the whole item

**Found by** the project's own records: `TestASwampedNetworkIsAskedLittleAndRefusedEarly` failed in 10 runs of 3,000, with 21 calls where 20 are allowed.

**Cause.** Reads from holders that have not yet answered may cover the parts only twice, but only open reads were counted. Each "busy" closed one, and so paid for the next.
In the test all the answers come at one instant, so the number of such reads depended on the order in which the client took them.

**Fix.** Once three peers are busy and none has answered in time, the client takes that for a queue, and reads only from a holder that has made an offer.
That test's first fetch made 16 to 21 calls, and makes 16 to 18 (1,200 runs).

**What failed.** Holding back only the holders with an open probe left up to 20 calls, since the race among owners reads from them too.

**Test.** `TestHoldersThatAreAllBusyAreNotReadInTurn`, in `internal/overlay/fetch/plan`. Without the fix, 10 or 11 of its 11 holders are asked for parts.

**Cost.** One more round trip, if the first three holders to answer are all busy and a later one is not.
