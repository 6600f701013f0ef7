# A test of leaks weighed bounded tables

**Fixed, in the test.** Found by me, a model, when `TestAbandonedFetchesLeaveNothing` failed in a full run: the heap had grown by 514 KB, where it allowed 512.

**Cause.** In 24 runs the growth was 398 to 636 KB, and 398 to 651 before the day's changes. So it failed about 1 run in 24 on both, and nothing leaks.
A profile put four fifths of it in the transport's tables of recent calls, in four peers and the client. Each has a bound, but its size within that depends on how many calls each peer happened to get.

**Fix.** The test now sums the heap's profile without those tables' own storage. What they point to still counts. The workload is the same.
The rest grew by 44 to 60 KB in 30 runs, and the limit is 128. So it fails a leak of 9 bytes a fetch, where the old one needed 12 to be sure.

**A reviewer (a model)** planted faults. A table that never forgets got past my first form, so the tables may now grow by 1 MB. In 90 runs they took 361 to 588 KB, and the rest 45 to 61. And `recent.Map` has a test of its own.

**Cost.** Profiling every allocation takes the test from 2 s to 13.
