# A restored node let a reorg replace signed blocks, and signed those too

**Found by** a tester, which is a model, on real processes.

**How it showed.** A backup had blocks up to 168, and those up to 100 were signed later. After the restore only block 40 counted as final. `larchain_reorg 80` was taken, and block 100 was signed twice.

**Cause.** The folder was the node's only record of what it had signed, and a copy looks like the original.

**Fix.** A node with secret attesters asks the root file's peers for their newest checkpoint at each start, grows until that is final, and refuses a chain that differs. The journal names its own inode and time of creation,
so a copy shows. A copy's blocks are all made final. With keys of its own and no peer's answer, the node refuses a copy, unless `--restored` vouches for it.

**Second try.** Another model tester broke that. With the bridge cut off from the peers for 300 blocks, the node believed their old checkpoint and signed two histories; with attesters, finality stopped for good.
So peers' answers end no doubt. A node with keys notes its newest final block beside the root file, and a copy starts unasked only if that file is the original. A node with attesters takes no transaction or reorg until they have signed.
The same tester found that `tar` can copy a later first line than end, which passed for damage. A copy that is short is just an older copy.

**Third try.** A third tester left the mark stale, by one run without `--root-out`; the folder now names its mark, and a start that stops keeping it empties it. And a node with attesters whose folder was lost took transactions at once; a root file now counts as an earlier start.

**Tests.** `TestAMarkThatWasLeftBehindClearsNoCopy`, `TestARestoredNodeGoesByItsMark`, `TestARestartedNodeTakesNoTransactionBeforeItsQuorum`, `TestACopyWhoseHeadIsLaterThanItsEndOpens`, `TestARestoredNodeCatchesUpWithWhatItHasSigned`, `TestANodeOnTooOldACopySignsNothing`, `TestACopyStartsAloneOnlyOnItsOwnersSecondWord`, and the restore in docs/operating.md, which runs as a test.

**Cost.** A start takes up to 2 s longer if some of the root file's peers are down. Moving a folder adds 128 blocks, and on a new machine needs the flag. A node with keys makes a third fsync for each change.

**Rejected.** Forbidding reorgs below the tip of the start: it does nothing for a copy that lacks a signed transaction. Demanding a peer's answer at every start: a whole network could not start with the node first.

**What cannot be told.** A rolled-back disk image, while no peer answers, is the same in every bit as an ordinary restart. So is a copy of a folder that only a release has written. Attesters in their own processes close that too.
