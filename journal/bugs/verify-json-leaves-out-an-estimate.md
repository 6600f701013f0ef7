# `verify --json` printed a call's output in place of its estimate

- **Found by:** a tester, which is a model.
- **How it showed:** for the evidence of a question with `"estimate": true`, the text had the estimate, and `--json` gave `"0x"`.
- **Cause:** the JSON was written for `tracewell call`, which never asks for an estimate.
- **Fix:** it prints what `eth_estimateGas` gives.
- **Test:** `TestTraceScripts/state`, with a file that a release wrote.
- **Cost:** the call's output is no longer in the JSON of such a file. The text has both.
