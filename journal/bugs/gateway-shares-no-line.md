# A gateway on a slow line answers none of a burst

**Found by** a tester, which is a model, on real processes. On 10 Mbit/s, 24 callers each traced a block of 1 MB, and none was answered. Four callers all were.

**Cause,** by reading. The budget shares out cores and memory, but nothing gives the line to the oldest or lightest fetch.

**Fix.** The downlink gave every call a turn of 300 KB, so all large fetches ended together. Now only one fetch of over 460 KB has turns at a time: the one that would end first if each were alone. One that is not asking for pieces holds nobody up.
Its size is the least that its senders give, so a liar beside an honest sender cannot put it last.

**Weighed.** Holding a reply back in its reader does nothing, since 1.2 MB come ahead of that. Cancelling fetches wastes what is on its way, and would have to guess at sizes.

**Test.** `TestOfLargeBlocksThatShareALineSomeCome`: 0 of 24 without the fix. On real processes, 7 of 24 were answered, where the line has time for 11.

**Cost.** Large fetches have one share of a full line between them, and not one each.

**Left.** Such a refusal still names the peers, and is not counted as `overloaded`. A lasting flood of ordinary blocks is not shed.

**Later.** A new tester (a model) found that a steady flow still got almost nothing, since the oldest fetch is always about to run out of time. One that has fallen behind the pace that would bring it in the second half of its time now goes last.
A first try went by the best speed seen. It passed in simulation, but on a real shaped line that speed was twice the true one, and 41 to 47 of 50 were still refused.
In the test's steady case, 25 to 32 of 80 are answered, and 4 were before.
On real processes 43 of 50 were still refused: `batches/steady_large_fetches_all_refused.py`.

**The cause of that.** A shaped line delivers in bursts, so the best of its 10 ms samples was up to 2.4 times its speed. The pace was cut to a share of that, and the next burst undid the cut.
The queue then stood in the router, where nothing orders it. Reads that waited there were raced, and a fetch of 0.8 MB took up to 2.4.

While calls wait, a cut now goes by samples of 100 ms, and the more uneven the line, the faster a burst must be to undo it. Two long fetches count as filling a line. One goes last once it has lost a quarter of its time, and not half.
26 of 50 were then refused on busy cores, where the line has time for about 36. The test's two bursty cases answer 26 to 34 of 80, and answered 6 to 11.

The kernel's stamps alone left 36 to 40 refused. Long samples for every purpose left 20, but a line that had become faster was then not noticed: `TestAHolderThatCannotSkipSendsThePartWhole` failed.
