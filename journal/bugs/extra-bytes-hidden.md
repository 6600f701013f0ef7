# The readable trace dropped the bytes after a call's arguments

Found by a tester (a model): `transfer(to, 5)` with an appended sender read just like one without, with `--full` too.

**Cause.** The decoder allowed bytes past the end, and told nobody.

**Fix.** It notes each byte that it reads. The rest, at the end, in a gap or in dirty padding, is shown as extra bytes, for calls, returns, reverts and logs.

**Tests.** `TestBytesThatAreNoArgumentAreKept`, `TestBytesAfterDecodedValuesAreShown`.

**Cost.** A byte of memory for each byte while it is decoded.
