# A short forged read drew more challenges than the fifth release promised

**Found by** [the review of the read path](../review-of-reading.md), before any release had it.

**Cause.** That release promised an unproved address three times its bytes, and a challenge of under a third of them. With standbys a read of 206 bytes drew three challenges, which are three quarters of it.
Beside a locator that just fits, that would be 3.7 times the read in all, and not 3.3. The guarantee had been widened to say so.

**Fix.** A carrier tells the standbys only if the read is proved, or has three times the bytes of all the challenges. A client's read has 740 bytes or more, so none loses a standby. The guarantee has its old bound again.

**Test.** `TestAForgedReadDrawsChallengesOfAThirdOfItsBytesAtMost` tries 30 sizes. The eight under 459 bytes drew too much.
