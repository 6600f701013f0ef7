# One request took a gateway past 2 GB

**Found by** a tester (a model). A transaction of 5 Mgas made 20,000 calls that each hashed 1 MiB and ran out of gas. `erc7562Tracer` and `keccak256PreimageTracer` would have kept 20 GB.

**Cause.** A `KECCAK256` was weighed only if it had paid. geth's tracers keep its data either way, up to 1 MiB past the end of memory.

**Fix.** It is weighed by that rule, paid or not. The request is `too_large` in under 0.1 s, with the gateway at 68 MB.
Reading every tracer again found more that was not weighed: `flatCallTracer`'s trace addresses, `erc7562Tracer`'s opcodes, `4byteTracer`'s selectors, the struct logger's return value, and options that are read anew for each transaction of a block.

It also found what was weighed and never kept, so that a trace of 479 bytes was refused: the calls of precompiles that `flatCallTracer` drops, logs without `withLog`, and code that is unchanged or left out by `disableCode`.

**Left.** Equal preimages are each weighed, though a tracer keeps one.

**Tests.** `TestAHashThatRunsOutOfGasIsWeighed`, `TestWhatATracerLeavesOutIsNotWeighed`.
