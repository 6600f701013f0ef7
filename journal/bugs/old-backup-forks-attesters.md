# Trying a backup that was too old ruined the attesters that had been down

**Found by** a tester, which is a model.

**How it showed.** An attester was down while a user's transaction became final. The node was restored from an older backup, and that attester signed the copy's fork. It refused the real chain for ever. With two such attesters, no backup got a checkpoint again.

**Cause.** An attester binds itself to whatever extends its history, and a restored node proposed its chain before it knew what the others had signed.

**Fix.** [A roll call](../roll-call.md) at each start, and a way off a fork.

**Tests.** `TestTryingAnyBackupHarmsNoAttester`, over 40 seeds, and the others in `internal/node/attester/backup_test.go`.

**Cost.** The first new checkpoint after a start of the node comes up to a second later.

**A wrong guess.** I first took an attester's question, a vote of size 0, for its word that it has no history. Every attester asks that first, and anyone can send it, so each roll call would have passed.
