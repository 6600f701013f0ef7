# `invalid_proof` was given where honest holders were only silent

**Found by** a tester, which is a model: one junk peer and nine paused ones gave it for 15 of 16 hashes. The project's own records had [old bans on a dead network](../refusal-reasons.md).

**Cause.** The verdict asked whether half of the known holders were banned. A new client knew only the liar. Old bans counted as if they were fresh.

**Fix.** It asks who could still deliver. Any silent, slow or unsure holder rules the reason out, unless this very search has seen over twice as many lie. Where the holders are not known, every peer may be one.

**Tests.** `TestANewClientDoesNotBlameOneLiarForTheSilent`, `TestADeadNetworkIsUnavailableHoweverManyAreBanned` and `TestLiesAreBlamedOnlyIfTheyLeaveNobody`.

**Cost.** A client that has banned everyone cannot tell whether they are alive. So with a wrong root file, later refusals can be `unavailable`. Their text counts the bans and names the root file.
`TestTheDeadDoNotHideThatEveryoneElseIsBanned` demanded `invalid_proof` there, against the guarantee, and checks that text in its place.
