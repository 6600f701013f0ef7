# `tracewell receipts` seemed to take over a minute on busy cores

**Found by** the outside check: `blackbox faults -mode backfill -seed 930293269`.

**How it showed.** A sound folder of 2,100 blocks gives a million lines, 161 MB. Listing it took 2.6 s of processor time. Larger writes, and formatting each signer once, brought that to 1.6 s.

**Two wrong guesses.** That was not enough, and nor was formatting each line without allocating. With the whole drill on 3 cores, the command was still printing when its minute ended.

**Cause.** It had then used under a second of processor time. It was waiting for the check, whose busy process read its output from a pipe, 64 KiB at a time.

**Fix.** The check sends the listing to a file. Its minute and its comparison are the same. In one run on the same cores and seed, the command then took about 6 s, and its listing was right.

That run failed for other reasons, which were not traced: three peers had not exited in time when told to stop at its end, and one refusal took 3.9 s. The run before it had neither.

**Tests.** That drill, and `TestListingAReceiptAllocatesNothingForALine`, in `cmd/tracewell`.
