# Old evidence was refused as `too_recent`

Found by a tester (a model): evidence of block 10, against a root file with no attesters and a pin at block 600. The advice was to wait, which never helps.

**Cause.** One error stood both for a block past the pin and for a file that is older than the pin's peak.

**Fix.** The second is `invalid_proof`, as is all evidence that a root file does not vouch for, and the message says to make it again. It costs nothing.

**Test.** `TestEvidenceThatTheRootDoesNotProveIsRefused`.
