# Two tracers' temporary file can be 63 times their output

**Found by** a tester, which is a model, on real processes. A transaction hashed one megabyte 130 times. `keccak256PreimageTracer` wrote 136 MB for an output of 2.

**Cause,** by reading. Repeats are dropped only within a run of 1 MiB, and at the merge.

**It is open.** The script is `batches/temp_file_far_larger.py`.
