# The full size

**Questions.** The full test is 20,000 peers and 2 million blocks on 1,000 one-core machines. The largest run of this design had [300](three-hundred.md).

1. Does the load end, and within 1,200 s of the peers' start? Each bridge now reads from 1,000 sources, and each peer knows 20,000 others.
2. Do the promises hold through the faults, with every slow machine left in?
3. Where does the time go at this size, and which costs grow with the size?

No smaller run can say: from 100 to 300 machines the load took a fifth longer at the same weight, and nobody knows why.

## Rules, fixed beforehand

- The product is `1f05e1b9`. Weight, workload and faults are the tenth's: the last 100 machines die at 120 s, and the 270 before them are cut off from 210 to 240 s.
- No slow machine is replaced. Only one that is lost before its blocks have been read is.
- The bridges start once all machines are ready, or at the latest about six minutes after the step `join`.
- The mirrors' stage begins at the latest 150 s after the last slice is stored. If under 2% of the slices are left at about 1,000 s, it begins then, to learn what the faults do. A load that stalls is stopped.
- The dying machines' programs are killed first, and the machines destroyed once their records are in. So their last requests count too.
- The faults are listed for the merge at the times when they really came and went.
- Four machines write profiles.

## A thousand machines could not be had

The pool refused more than 500. So the run is **half of the full test:** 10,000 peers and a million blocks on 500 machines, with the same weight on each. The questions and rules stay, with 50 machines that die and 135 that are cut off.
