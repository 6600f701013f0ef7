# A slow last holder sent one block's code to three peers at once

**Found by** a tester, which is a model, on real processes.

**How it showed.** With `--upload-limit 100kbit/s`, a block with 1 MB of code was rescued after 285 to 345 s, where 213 are allowed.

**Cause.** A holder books its line for a reply and the code that it names, but believes the booking only as far as its queue bears it out. Code is asked for 128 KiB at a time, so most of it was in no queue, and the line seemed free.

**Fix.** The code that is still to come counts, while its puller goes on asking for whole replies. One that has the code already never asks, so usual pulls book no more than before.
One that asks for ever is believed for as long as a third of the line's speed would need, as is one that takes a reply slowly.

The block now has 10 copies after 150 s, for 1.2 MB sent.

**Cost.** None that is known.

**Test.** `TestCodeThatIsStillToBeAskedForTakesTheLine`, in `internal/replica/holdings`.
