# A minute after an overload, deaths took 30 s to notice

**Found by** repeating `TestAnOverloadIsTakenForNoDeathOrPartition`, which failed about one run in seven once [neighbours shared their pings](../late-answers.md).

**How it showed.** A rescue took 21 to 57 s in 36 runs, and over 45 in six. In 6 runs of 24, a peer also dropped a live one during the overload.

**Wrong guess.** That [the bound on repair](../one-bound-for-repair.md) had not recovered. The share was at 512 KiB/s or more, with megabytes saved.

**Causes.** A peer's own lateness halved with each pong. Shared pings halved the number of pongs, so 2 to 4 s were still remembered a minute later, and its patience was six times that. The wait for a partition began only then.
And a starved peer drops most asks as stale, so with fewer repeats it could miss four pings in a row.

**Fix.** Outside an overload, lateness also halves in each round. A silent peer stays in the table for eight patiences, if that is over 90 s.
Rescues then took 14 to 34 s in 24 runs, and no live peer was dropped. The test is unchanged.

**Cost.** In the worst overload, a dead peer stays in tables for 6 minutes.
