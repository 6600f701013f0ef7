# A queue got a sound peer marked as failing, which moved mirrors

**Found by** `TestARestartOfEveryPeerCopiesNothing`, which failed about one run in 100 with too many new mirrors.

**How it showed.** In 2 of 10 runs a mirror was copied after the restart. Both times 4 to 13 tables had a sound peer marked as failing, for over three minutes.

**Cause.** After a restart all peers audit each other, so lines have queues of about 100 ms. Two pings in one queue made a round trip sure, and one of 130 ms contradicts a place 40 ms away.
The mark then stayed as hearsay, and the rule for mirrors passed over that peer. The first guess, that uplinks or places had been measured anew, was wrong in those runs.

**Fix.** A round trip that is too long counts only as the least of samples that span 30 s. One that is too short counts at once, as before.

**Test.** `TestOnlyALastingDelayMarksAPeerAsFailing`.

**Cost.** A liar that claims to be nearer than it is gets marked 30 s later, or at its next ping after that.

**Left.** `TestAPartitionOfHalfAMinuteCopiesNothing` still fails. In the two runs that were read, one peer copied one shard in the first 10 s, and no mirror moved.
That looks like the rule that a last copy in sight waits for nothing, which a rescue needs.
