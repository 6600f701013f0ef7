# A following bridge stored almost nothing on a line that was a little too slow

**Found by** a tester (a model), on real processes: 3 blocks in 5 minutes at 650 kbit/s, where 1 Mbit/s kept up.

**Cause.** A peer takes first the lots for whose shards it is among the nearest. That suits a backfill, whose lots are bounded. But the chain never ends, so each peer always had a newer one, and hardly any lot reached five hosts.
The line was not wasted on repeats, which was the first guess. An offer could also have the bridge send 2 MiB, which is half a minute of such a line.

**Fix.** New blocks that are not stored go oldest first. One offer has the bridge send no more than its budget, which on a thin line is 2 s.

Blocks stored of 150, in simulation, with 8 peers and a chain that needs 700 kbit/s. Each figure is one run:

| | 550 kbit/s | 350 kbit/s |
| --- | --- | --- |
| before | 11 | 2 |
| the bound alone | 1 | 2 |
| oldest first alone | 100 | 32 |
| both | 118, 119 | 63, 56 |
| the line's share | 118 | 75 |

**Cost.** Last copies of new blocks wait behind first ones, as before. No tenth has run with this change.

**Test.** `TestALineThatIsALittleTooSlowCarriesWhatItCan`.
