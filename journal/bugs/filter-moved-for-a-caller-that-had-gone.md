# A filter lost events when its gateway stalled

**Found by** three testers (models). A gateway was paused for longer than its caller's timeout. viem lost 3 of 5 logs, with no error.

**Cause.** A write that did not fail was taken for a delivery. A closed connection passed for a half-closed one for 0.2 s, and a short answer was ready sooner.

**Fix.** A call has its effect only if its connection has not ended, which Linux is asked directly. A caller over a WebSocket gives up without closing, so there a poll is refused if it may have waited for longer than the timeout. [The design](../events-without-loss.md) has what is left.

**Cost.** A caller that closes its sending side, as `nc` does, gets the same changes at each poll. Each socket wakes once a second.

**Test.** `TestAPollWhoseCallerHasGoneMovesNothing`, and the pause in `test/clients/following.test.mjs`.
