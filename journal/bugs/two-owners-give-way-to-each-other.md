# Two owners gave way to each other

**Found by** `TestDaysThatOnceFailed`, when another change drew day 1646 afresh. A shard fell to 7 durable copies with no fault.

**Cause,** by the trace. A newcomer made nine owners. A full one dropped its copy, on proofs from the other eight. Three seconds later one of those became a mirror, since its last summary of the first still stood.

**Fix.** A copy that was owned stays counted for 14 s: a round of pings, and a poll. That is the cost too.

**Tests.** That day, and `TestAnOwnerBecomesAMirrorOnlyAfterARoundOfPings`.
