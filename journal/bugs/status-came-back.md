# A summary of a passing state was believed for good

**Found by** CI. `TestAnHonestPeerAtALiarsOldAddressIsNotCondemned` failed 9 runs of 250.

**How it showed.** A peer counted 7 copies of a shard that had 8. The liar's address, my first guess, had nothing to do with it.

**Cause.** A peer asks a partner for its summary when the status in its pongs changes, and that status was a digest of the summary.
One holder became a mirror for 3 s, until it noticed a death, and then an owner again. A partner asked for its summary in those seconds.
The pongs before and after were the same, so it never asked again. The opposite order would count a mirror as a durable copy. A drop asks afresh, and was safe.

**Fix.** Each status is made from the one before it, so none comes back.

**Cost.** One more summary for each partner after a change that is undone, and after a restart.

**Test.** `TestAStatusShowsAChangeThatWasUndone`, in `internal/replica/repair/planner`. The other test then passed 300 runs of 300.
