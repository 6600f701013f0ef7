# A silent source was noticed a minute late

**Found by** a tester, which is a model, on real processes.

**How it showed.** With the node paused, a first start gave up after 60 s and not 10, and `/health` failed after 90 s and not 30.

**Cause.** The bridge looked at the clock only once a call had failed, and counted from then.

**Fix.** A call for the checkpoint has 10 s, and a failure counts from the start of its call. A bridge whose range is all final goes on asking for the checkpoint while it reads blocks, which tells a slow block from a silent node.

**Tests.** `TestASilentSourceIsNoticedInTime`.

**Cost.** Two small calls a second during a backfill.
