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

On real processes, with the tester's heavier chain and busy cores, 19 and then 50 of 198 were stored at 650 kbit/s, and 23 of 319 at 400 kbit/s, where the tester had 10. Each is one run.

**Cost.** Once the line is wide again, a backlog took 40 to 60 s to clear, against 30 to 50 s. No tenth has run with this change.

**Left.** A line that *turns* slow loses up to half of its packets for about a minute, while the transport's rate comes down. Peers then break offers off, and the bridge says `no_peers` of them.
At about a third of the chain's need, 2 runs of 8 stored nothing in 130 s. `TestALineThatTurnsSlowSoonCarriesWhatItCan` shows the first, under the tag `open`.

**Test.** `TestALineThatIsALittleTooSlowCarriesWhatItCan`.
