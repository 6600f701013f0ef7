# The Ethereum test asked geth for states that it had not indexed

**Found by** the full test run, on idle cores: geth itself answered "state not available" for a reference trace.

**Cause,** from reading geth's source. Its archive gives no state behind its last 128 blocks until a first pass of indexing has ended, and it looks to that every 15 s. The test had always been slow enough.

**Fix.** A call to geth that gets that error is made again. Calls to Tracewell are not, and every comparison stays.
