# A file with zeros in its middle was not awaited

Found by a tester (a model), on real processes. [The fix for one bad byte](bad-byte-holds-a-retirement.md) had caused it, and it was never released.

**How it showed.** A last holder started with the middle third of a file of bundles zeroed, as an unfinished copy leaves it. It swept that file's contracts, and 5 of 100 blocks stayed lost when the good file was put back. In another form it retired over them.

**Cause.** Zeros were looked for only at the two ends of a hole. A hole is whole frames, so zeros that begin and end inside frames leave real bytes there.

**Fix.** Any sector of zeros in a hole counts too.

**It came back.** Another tester (a model) found that zeros were not awaited if they came while the peer ran, or filled no whole sector. Nor were other bytes than zeros, or a file that was away while the roll was damaged.
`retire` then exited with 0, with up to 10 of 40 blocks on no peer.

**Second fix.** The guess is gone: [a bundle leaves the manifest only with its shard](../deleting.md), whatever its bytes look like.

**Tests.** `TestABundleThatIsDamagedInAnyWayIsSuspectedLost`, `TestAGoodCopyOfAFileBringsEveryBlockBack`, `TestATornManifestForgetsNothing`, `TestNoTimeExcusesUnreadBytes`.

**Cost.** A last copy with one bad byte holds back its shard and a retirement, until its operator gives it up.
