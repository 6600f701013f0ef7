# The Go package refused files that the command line reads

**Found by** a tester (a model), with a program of its own against real peers.

**How it showed.** An ABI with a byte order mark was an error, and a saved response of `tracewell_getEvidence` with one was `invalid_proof`.

**Cause.** The mark was handled where files are opened, and the package is given bytes.

**Fix.** Those bytes go through the same decoder, so UTF-16 is read too. Root files already did.

**Cost.** One more copy of an ABI.

**Test.** `TestAnABIAndEvidenceMayHaveAByteOrderMark`.
