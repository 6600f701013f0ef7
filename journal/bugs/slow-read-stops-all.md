# One slow read after a backfill stopped the whole peer

**Found by** a tester, which is a model. Reads of one file were held for 45 s. The peer answered nothing for about 30 s of that.

**Cause.** A peer changed its timers' slack at the start and the end of a backfill. That call stops every thread, and waits for one that is in the disk's hands.

**Fix.** The slack is set once, as a process starts. The peer's switch is deleted.

**Test.** `TestTheSlackOfTimersIsSetOnlyOnce`.

**Cost.** The switch had saved a twentieth of a peer's processor time in a backfill. That was not measured again.
