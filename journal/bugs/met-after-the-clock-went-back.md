# A client whose clock was set back met nobody again

**Found by** [the review of the read path](../review-of-reading.md), before any release had it.

**Cause.** A meeting counted until its token was 8 hours old, and one from ahead of the clock had a negative age. So after a clock was set back by a day, the client counted for 32 hours on tokens that last 12. That cost only a round trip.

**Fix.** A meeting counts within 8 hours of the clock, either way.

**Test.** `TestAPeerIsMetAgainOnceTheClockIsSetBack`.
