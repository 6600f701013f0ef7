# Two tracers held their whole output in memory

Found by a tester (a model). `keccak256PreimageTracer` and `erc7562Tracer` took 144 to 187 MB for one transaction, and the gateway refused it.

**Cause.** geth's JSON is sorted, and gives a call's footprint before its inner calls, so both kept everything until the run had ended.

**Fix.** Both put their records in one sorted set, which past 1 MiB goes to a temporary file in runs, and merges them.

**Tests.** `TestTracersThatSortStream`, `TestASetOfAnySizeIsSorted`, `TestATraceIsTheSameWithNoTemporaryFolder`.

**Cost.** The three cases take 3, 3 and 17 MB; the last is mostly the call tree's page. A large trace needs temporary disk, up to the size of its output. The slots of one call in progress are still in memory: about 128 bytes each.

**Not built.** A run for each page needs no disk, but 148 MB of preimages would be hashed again some 20 times.

**Second try.** Another model tester found that both failed where `TMPDIR` is read-only. They stay in memory there, as the release did.
