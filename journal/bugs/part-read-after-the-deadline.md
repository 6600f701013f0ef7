# A client could read a false part after its deadline, and ban nobody

**Found by** a run on 100 machines with full cores, where 2 invalid responses went undetected. Both were in requests that ended at their deadlines. That this was their cause is likely, and not proved.

**Cause.** A client went on checking the parts that had come, though its time was up. Its replay then halts with no verdict. Nothing of such a part is used.

**Fix.** A client begins no check once its time is up.

**Test.** `TestAClientReadsNoPartOnceItsTimeIsUp`, in which it read 31 parts for 2.

## A deadline inside the check

**Cause.** Three things hid a lie. A run has a tick at its very end, before its values are proved, so even the shortest was halted. A check that had found a lie reported the halt in its place.
And on Larchain a false value can make a run long, so that a liar could arrange for the deadline to fall there.

| option | result |
| --- | --- |
| finish every halted check in the background | Not built. Each caller that hangs up on a heavy block would leave a replay behind |
| remember the part, and compare it with the true one | Not built. Nobody may ask for that block again |
| **go on for up to three ticks, and prove all that has been read** | Chosen |

**Fix.** A halted check goes on for about 2 ms, in which a usual transaction ends. A longer run is stopped, and every value that it has read is proved. A verdict is never replaced by the halt.
The 2 ms are a threshold because a tick cannot tell how much of its run remains.

**Cost.** A refusal for time, and the end of work for a caller that has left, come up to 2 ms later.

**Tests.** `TestADeadlineInsideACheckHidesNoLie`, for both chains, and `TestALongRunIsHaltedWithAVerdictOnWhatItHasRead`.

**Left.** Where a true run is too long to end, the rest of its part is never read, like the parts after it. A lie there is neither used nor detected: `TestALieBeyondWhereALongRunIsHaltedIsDetected`, under the tag `open`.
Nor is a part read if a gateway's budget refuses the request before the check begins. And the deadline can fall before the true part has come that would tell a lie from a collision of short hashes.
