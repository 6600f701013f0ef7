# `verify --compare` called geth's own trace different

**Found by** a tester (a model), with traces made under `includePrecompiles` and under the struct logger's `limit`.

**Cause.** Options were inferred by Larchain's rules. It has no precompiles, and its struct logger writes `truncated`, which geth's does not.

**Fix.** An inner call of one of the block's precompiles implies `includePrecompiles`. On Ethereum, a limit is inferred if the verified trace has a step more than the other. The report then [says that the trace is cut short](a-cut-trace-said-it-was-whole.md).

**Cost.** On Ethereum, comparing a struct logger's trace runs it twice.

**Test.** `TestComparingInfersTheOptionsThatOnlyGethHas`.
