# A client is now and then told "busy" beside an audit

**Found by** `TestAuditsDoNotSlowAClientOfABusyHolder`, which is open. A holder's line has just become slower, other hosts keep it full, and a new client's one call is turned away.

**Guess.** The audit's first flight overflows the line, and its late losses cut the pace twice.

**Tried.** Replies to clients are now [guarded against that](busy-then-silent.md#a-third-attempt-measuring-a-thin-line-in-a-crowd). With the same guard for audits, the case of three hosts with eight calls failed 2 runs of 320. It fails 3 without, and 1 at `1290f329`.
That is no gain, so it was not kept, and the cause is not traced.
