# `status --check` passed with a tenth of a backfill stored

**Found by** a tester, which is a model, on real processes: in 2 runs of 4, with 5,187 of 50,000 blocks stored.

**Cause.** A backfill goes from the newest block back, and the check took the lowest block that it found for the network's first. The gaps of its first look were filled by its second, so nothing had lasted.

**Fix.** The check counts against every final block from `--from`, which is 1 by default.

**Not taken.** To fail while a bridge is writing would have passed again as soon as that bridge died. Nothing on the peers tells a stopped backfill from a late start, so the operator must.

**Test.** `TestCheckFailsOnBlocksLostAtTheLowEndButNotOnALateStart`.

**Cost.** A network that is meant to begin later needs the flag.
