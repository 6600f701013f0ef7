# After a holder's short silence, a list fetched its blocks one at a time

**Found by** a tester, which is a model, trying [the fix for lingering searches](hash-given-up-after-a-second.md) on real processes. A list that takes 4 s took 21 to 45.

**Cause.** A search that lingers gives up its slot, and its block was then fetched only when its line was due.

**Fix.** The blocks of the next searches that have ended are fetched beside it, as many as the batch has slots.
That alone passed my test and gained nothing on the tester's script: most searches had ended before their turn, so only one was ever held. A run of late ones now gathers first, and the script takes 14 s.

**Test.** `TestTheBlocksOfHashesThatAreFoundLateComeSideBySide`, which failed without the fix.

**Cost.** Those fetches run beside the batch's others, so for a moment up to twice as many share the line.
