# `tracewell receipts` takes over a minute on busy cores (open)

**Found by** the outside check: `blackbox faults -mode backfill -seed 930293269`.

**What is known.** A sound folder of 2,100 blocks gives a million lines, 161 MB. Listing it took 2.6 s of processor time. Larger writes, and formatting each signer once, brought that to 1.6 s.

**That was not enough.** With the whole drill on 3 cores, the command was still printing when its minute ended. Whether it was only starved, or the drill's damaged files are slow to scan, is not known: the drill keeps no folder to try.
