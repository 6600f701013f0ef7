# A file with zeros in its middle was not awaited

Found by a tester (a model), on real processes. [The fix for one bad byte](bad-byte-holds-a-retirement.md) had caused it, and it was never released.

**How it showed.** A last holder started with the middle third of a file of bundles zeroed, as an unfinished copy leaves it. It swept that file's contracts, and 5 of 100 blocks stayed lost when the good file was put back. In another form it retired over them.

**Cause.** Zeros were looked for only at the two ends of a hole. A hole is whole frames, so zeros that begin and end inside frames leave real bytes there.

**Fix.** Any sector of zeros in a hole counts too.

**Test.** `TestAFileWithZerosInItsMiddleIsAwaited`.

**Still open.** Another tester (a model) found that zeros are not awaited if they come while the peer runs, or fill no whole sector. `retire` then exits with 0. No fix has been tried.
`TestZerosThatFillNoWholeSectorAreAwaited` shows the second.

**Cost.** A start reads a damaged file's holes once more. A bad byte in a bundle that has a sector of zeros of its own is awaited like a file that is away.
