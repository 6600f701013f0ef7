# A proxy's page ended a bridge

**Found by** a tester, which is a model, on real processes.

**How it showed.** A proxy answered with a page of HTML and status 200 while the node was away. The bridge exited: "the source does not have the chain that the root file names".

**Cause.** Bytes that are no checkpoint at all gave the same error as a checkpoint with wrong signatures. An empty body in place of a block, a page in place of hashes, and a proxy's status 409 did the like.

**Fix.** An answer that lacks the feed's form is a failed call, and is tried again. Hashes must have the length that was asked for, and not be text. Only the answer to a vote can be a conflict.
The content type is not used, since a proxy may drop or change it.

**Test.** `TestAProxysPageIsOnlyAFailedCall`. **Cost.** None.
