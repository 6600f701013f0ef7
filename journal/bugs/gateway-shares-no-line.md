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
On real processes 43 of 50 are still refused, though the line is full throughout. That is open, and not traced: `batches/steady_large_fetches_all_refused.py`.
