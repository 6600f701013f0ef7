# A changed file of state evidence still verified

- **Found by:** [the outside check](../outside-check.md), run by a model: 477 of 54,865 changes, with mended checksums, were accepted with the same answer.
- **Cause:** the question was read as any JSON, so `"Block"` passed for `"block"`, and a repeated key could show another program another question. Proofs and code that the answer never read were passed over.
- **Fix:** the reader writes the question and the proofs again, from the keys that its own answer has read, and compares the bytes.
- **Test:** `TestEvidenceOfStateHasOneSpelling`.
- **Cost:** a file is encoded once more when it is read.
- **What no reader can refuse:** nothing signs a question, so a change can give the true file of another, which is then shown with its answer.
- **Estimates** were at first exempt, since released programs also proved what their search for gas had read. That search is deterministic, so the reader now repeats it, and takes just those proofs or the fewest.
  Only a file with further proofs pays for it. `TestAReleasedEstimateWithTheProofsOfItsSearchVerifies` has one from the release.
