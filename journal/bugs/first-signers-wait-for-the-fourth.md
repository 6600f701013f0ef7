# A new network waited for its fourth attester

**Found by** testers, which are models.

**How it showed.** Two attesters got their keys by `init --key`, or first ran on copies of their folders. They signed the first checkpoint, and the network restarted before they had seen it. Nothing more was signed until all four ran.

**Cause.** Both were marked as having forgotten what they had signed, until they saw a checkpoint. The node did not count them in its roll call, and so formed none.

**Fix.** The mark is gone. Attesters [ask the peers](../asking-the-peers.md), so the node counts every history that lies within its chain.

**Tests.** `TestFirstSignersThatWereGivenTheirKeysGoOnWithoutTheFourth` and `TestFirstSignersOnCopiesOfNewFoldersGoOnWithoutTheFourth`.
