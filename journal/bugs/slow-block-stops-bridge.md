# One block that was slow to read stopped a bridge

**Found by** a tester, which is a model, on real processes.

**How it showed.** Over a line of 1.5 Mbit/s, a block of 13.5 MB was begun again each minute, and none of the 19 after it was stored.

**Cause.** One deadline covered a whole call, however well it went. New blocks were read in order, and found bulky only once they had been read.

**Fix.** A call to the node ends only after a minute of silence, and the bridge's own limit of 5 minutes is gone. A new block that has not come in 10 s goes to the backfill.

**Tests.** `TestARemoteGivesUpOnSilenceAndNeverOnProgress`, `TestABlockThatIsSlowToReadIsStoredAndHoldsUpNoOther`.

**Cost.** Those first 10 s of the read are wasted. Older blocks of the backfill still wait for it.
