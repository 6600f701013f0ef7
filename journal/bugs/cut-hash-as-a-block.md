# `--block` took the start of a hash for a number

- **Found by:** a tester (a model), who was told to wait for block 2,375,274,394.
- **Cause:** only targets had the check.
- **Fix:** both use `query.CutHash`.
- **Test:** `cmd/tracewell/testdata/trace/state.txt`. **Cost:** a block from 268 million on must be given in decimal.
