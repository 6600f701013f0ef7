# `verify` showed a call on made-up state, with no word of it

- **Found by:** a tester (a model), with `--tracer callTracer` and a token's code overridden.
- **Cause:** the question went only with output that the flags called JSON, and that trace is JSON without them. A call that could not begin returned before it.
- **Fix:** the question goes with every trace and with that error. The readable output lists the overrides too.
- **Test:** `cmd/tracewell/testdata/trace/state.txt`. **Cost:** none.
