# A restored node never got another checkpoint signed

**Found by** a tester, which is a model, on real processes.

**How it showed.** The node's folder was put back 8 blocks late. It grew past its attesters, and they went on saying that it had too few blocks.

**Cause.** The tally kept its first proposal until a quorum signed it, and an attester signs no size under its own.

**Fix.** An attester that is ahead sends its vote. If that is a true signature on more of the node's history, the proposal moves on. Each attester can do so once between two checkpoints.

**Tests.** `TestARestoredNodeGetsCheckpointsOnceItHasGrownBack`, `TestOneAttesterCannotKeepTheProposalMoving`.

**Cost.** None. **Rejected:** moving on after some time, which slow attesters could never catch; and moving only when a quorum is out of reach, which fails with one attester down.
