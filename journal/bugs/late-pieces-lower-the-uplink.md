# Slow callers talked a peer's uplink down to a quarter

**Found by** me, a model, in tracing `TestOtherHostsCannotKeepAHolderFromAClient`, which failed 2 or 3 runs in 100 with 150 hosts.

**How it showed.** A holder with 150 slow callers paced a line of 20 Mbit/s at 5, though it had lost nothing. A read of 3 MB took up to 15 s, where 1.5 is usual.

**Cause.** A caller that hears nothing asks again for its last piece. Callers that pull together wait for each other, so that piece is often on its way. The peer counted it as lost, and cut its pace.

**Fix.** That one piece counts as lost only once a later packet shows the gap. It costs nothing.

**What failed.** Leaving out all that is asked for after silence hid real losses: `TestStandingBacklogDoesNotOverflowTheUplink` then failed 12 runs of 250.
A test of the transport alone, with replies from memory, did not show the fault.

**The test was wrong too.** It makes the holder's line five times slower while the other peers go on auditing it, at random times, with 3 MB in one part.
Such an audit overflows the router's queue for about a second, and a read in that second takes 0.5 to 0.8 s. That is not what the test is about, and no promise rules it out.
Pacing audits as background work made it worse, 21 runs of 400. The test now stops the other peers, and keeps its callers and limits.

**Test.** The same one, which now also bounds the long read. About one run in ten breaks that bound without the fix, and none of 100 with it.
