# A provider's evidence failed under its own root file

**Found by** a tester, which is a model, on real processes. The gateway had an older root file.

**Cause.** The provider linked the gateway's short proof to its pin, and then wrote the short proof into the file.

**Fix.** `Unlinked.Join` returns the whole path, under the pin. The neighbour's checkpoint was weighed in its place, but that may be unsigned, and would then have passed for a signed one.

**Test.** `TestAProvidersEvidenceVerifiesUnderItsOwnRootFile`, which failed without the fix.

**Cost.** If the provider's root file has no attesters, such a file has no signatures, as with the command line.
