# `receipts` listed another network's folder as this one's

**Found by** a tester (a model), after a change of attesters, which keeps the chain's ID.

**Cause.** A receipt names only that ID, and the command did not read which network the folder is for.

**Fix.** It refuses a folder whose progress names another network, as `bridge` and `tally` do. One with no readable progress is still listed, so that damage to that file hides no receipt.

**Test.** `cmd/tracewell/testdata/bridge/range.txt`. **Cost.** None.
