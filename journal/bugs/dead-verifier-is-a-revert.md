# viem took a dead verifier for a revert

- **Found by:** a tester (a model), who gave the worker too little memory.
- **Cause:** the code was -32603, which viem takes for a revert whatever the message.
- **Fix:** it is a refusal, `unavailable`. A panic in a method had the same code, in the gateway too, and is now -32000.
- **Tests:** "a verifier that dies…" in `test/clients/package.test.mjs`, and the test of panics in `internal/base/jsonrpc`. Both had asserted the old code.
- **Cost:** programs that look for -32603 must change.
