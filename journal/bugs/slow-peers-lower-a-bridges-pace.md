# A few very slow peers make a bridge take its own line for slow

**It no longer shows,** though no change was made for it alone.

**Found by** me, a model, in simulation, while fixing [the case of one slow peer](one-slow-peer-stops-a-backfill.md).

**How it showed.** With 3 of 12 peers on 0.5 Mbit/s, a bridge on 30 Mbit/s stored 300 to 408 of 700 blocks in 5 minutes, with pauses of up to 140 s. With none it needs 22 s for all.

**Cause.** Heavy losses by two callers take an endpoint's pace down to 1 Mbit/s, for all its callers. It rises by a tenth each second, and only while the link is in use.
A slow peer loses most of each first flight of 192 pieces, and tells of that at its own line's pace, over several seconds. So one flight causes several cuts.
The slow waves then give laggards more time, too.

**What was tried.** Laggards, and a limit on what a slow source is asked for, made no difference to this. [A window that fits the line](long-block-on-slow-lines.md) ended the losses after a first flight. With its first form, the pace still fell to 1 Mbit/s.

**What helped.** An endpoint keeps for 30 s the speed at which whole replies have arrived, if that is 8 Mbit/s or more. Up to that speed, a backfill's losses are the callers' own: `TestSlowPeersOfABackfillLeaveThePaceForFastOnes`.
So a line that really slows is overfilled for up to 30 s. To let only heavy losers off still left the pace falling to a third.

| | runs over 2 minutes | pauses over 20 s |
| --- | --- | --- |
| at first | 2 of 4 | 1 |
| once [slow peers kept their share](settled-without-slow-peers.md) | 4 of 5 | 4 |
| with this | 1 of 12 | 1, of 42 s |

That last run was not traced.

**Since then** an endpoint counts only the losses of pieces that were sent after its last cut. In 28 runs, all 700 blocks were stored in 29 to 45 s. That this change is the cure was not shown by itself.
The longest pause was 9 to 18 s. That is too near the test's bound of 20 for it to run with the others.

    go test -tags open ./internal/bridge -run TestAFewSlowPeersDoNotStopABackfill
