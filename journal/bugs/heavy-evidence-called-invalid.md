# Sound evidence of a heavy block was called `invalid_proof`

- **Found by:** a tester (a model), with 290 million gas of `MULMOD`, in `createProvider` and `tracewell.html`.
- **Cause:** the caller's own file was replayed under a request's deadline, and `Client.Use` took any error that it did not know for a false proof.
- **Fix:** only the wait for a gateway's link has the timeout. An error that proves nothing about the file is `unavailable`.
- **Tests:** `TestEvidenceThatTimeRunsOutOnIsNotCalledInvalid`, "an evidence file takes as long as it needs" in `test/clients`, and `heavy_evidence_called_invalid.py`.
- **Cost:** `createProvider` can outlast `timeout`, as can the first request after its worker has died.
