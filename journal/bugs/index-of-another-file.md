# A backup that was restored over a peer's folder was not served, and was then swept

**Found by** a tester, which is a model, on real processes.

**How it showed.** A peer shrank, which rewrote and indexed its files of blobs. An older backup with no indexes was copied over the folder. Over 90 blocks of 100 were `unavailable`, and in 4 runs of 6 a sweep deleted their contracts.

**Cause.** Any index that covered no more than its file's length was believed. Each wrong entry passed for a damaged frame, and a sweep kept only what was listed.

**Fix.** An index is a claim about its file, and is tested in three places.

- A start looks for two entries, near either end, and does without the index if one is wrong. The last alone was too little: it served 759 items of 768 in the test below.
- A read that finds another frame's sound head in an entry's place lists the file afresh.
- A sweep that would rewrite a file without a blob that is named first searches all of it.

**Rejected.** A digest of the file in its index: the release's indexes have none, and checking it reads all the data at each start.

**Tests.** `TestAnIndexOfAnotherFileIsNotBelieved` and `TestASweepKeepsUsedCodeThatAnIndexLeavesOut`. On real processes, all 100 blocks traced in 3 runs of 3.

**Cost.** Three more reads at a start for each file that has an index.

## An index that passes the start's test

It is believed until a read or the scrub meets a wrong entry. This entry used to say that a drop in that time proves only what is listed. A test showed otherwise:
a proof reads every entry, which forgets the wrong ones, and the drop then searches all bytes that are not listed.

A retirement had no such search, and could end over a sound item that the index hid. It now makes the same one. A start also checks the frame of a bundle that an index calls set aside, which it used to believe.
The test is `TestNothingGoesThatAWrongIndexHides`. The cost is one more read of each damaged stretch before a retirement ends.

**What is left.** Padding, which only folders before version 5 have, is taken on the index's word.
