# A gateway on a slow line answers none of a burst

**Found by** a tester, which is a model, on real processes. On 10 Mbit/s, 24 callers each traced a block of 1 MB, and none was answered. Four callers all were.

**Cause,** by reading. The budget shares out cores and memory, but nothing gives the line to the oldest or lightest fetch.

**It is open.** The script is `batches/gateway_on_a_line.py`.
