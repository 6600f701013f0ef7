# Tracers differed from geth's for data over 1 MiB past memory

Found by a tester (a model). `prestateTracer` listed the account of a `CREATE2` whose code lay 2 MiB past memory, and `erc7562Tracer` the input of such a `KECCAK256`.

**Cause.** geth gives up copying past 1 MiB of padding. Tracewell reported what the VM touched.

**Fix.** Both, and `keccak256PreimageTracer`, pass over such data as geth does, and the manual lists that among geth's habits. The call tree and the net changes still show the account.

**Test.** `TestDataFarPastMemory` in `oracle/`, against geth itself.

**Cost.** Those traces say less than is true, as geth's do. `prestateTracer` runs a transaction again if it made calls and touched an account that such a creation could explain.

**Not copied.** If a later step touches the account, geth gives its state at that step as the state before the transaction. That is false, and is a listed difference.
