# Evidence that was pasted with spaces was called invalid

**Found by** a tester, which is a model, on real processes. Indented lines of base64 gave `invalid_proof`.

**Cause.** The decoder skipped only line ends, and took the first line for the file.

**Fix.** All white space is dropped first, also within JSON.

**Test.** `TestBase64MayBePastedWithAnySpaces`.

**Cost.** One more copy of the text.
