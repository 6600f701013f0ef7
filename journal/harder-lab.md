# A harder lab, and the baseline on it

## The problem

The lab said "every promise held" of a run that refused 30% of its requests, and `lab merge` passed with machines missing. Its liars cost only 1% of the p99,
since they all failed audits or were banned at once. Its map had four regions, and its clients took packets from anyone. A read path tuned on that would be tuned for the wrong world.

## Choices

| choice | why, and the other way |
| --- | --- |
| A router filters by IP address, for each socket | It lets more in than a filter by port, so a peer's check of its own reach is easier to fool |
| Mobile loss comes in spells of 4 ms | A Gilbert chain that steps with each packet would also lose a lone retry 300 ms later, two times in three |
| Weibull churn keeps the Poisson times, and draws the leaver by its hazard | The overall rate stays exact, and a scenario without `churn_shape` makes the same draws as before |
| Costs are counted at the client's socket, until a second after the answer | The observer counted calls, and missed spare pieces, padding and hedges that were given up. Those end after the answer does |
| `sly` tells clients by the absence of the audit flag | It needs no knowledge that an attacker lacks |
| `clog` makes its own calls on the peer's socket, up to its line's 100 Mbit/s | Without that bound it would never end on a `lan` with no limits |
| Aged clients really make their requests | A copied state would carry another client's round trips and tokens. With `head_start` the requests are 2 s apart; [below](#the-shortcut-for-aged-clients) is how near that comes |
| The reference workload keeps its six behaviours | Else every older figure would change its meaning |

## The baseline

`6a62b93` has the release's fetch, and the first changes to routing. Simulated, seed 1, one run each: 500 peers with a head start, 300 blocks, 1,500 clients that ask once
in 20 s, and 2,647 warm requests. Nothing was refused, and no answer was wrong.

| scenario | warm p50 / p99, ms | first p50 / p99 | peers asked | KB from peers | KB from the client |
| --- | --- | --- | --- | --- | --- |
| the reference mix | 202 / 515 | 327 / 844 | 36.2 | 204 | 16.3 |
| the same with 1,000 blocks, 5,834 warm | 199 / 485 | 319 / 795 | 35.9 | 190 | 15.9 |
| 20,000 peers, 15% churn, 3,219 warm | 202 / 496 | 333 / 806 | 35.8 | 210 | 16.2 |
| all 20% `sly` | 226 / 679 | 412 / 1,339 | 35.1 | 194 | 16.2 |
| `cities` | 182 / 513 | 304 / 810 | 36.3 | 197 | 16.6 |
| all clients mobile | 333 / 997 | 569 / 1,335 | 52.1 | 327 | 22.3 |
| `churn_shape` 0.5 | 202 / 499 | 321 / 838 | 36.0 | 202 | 16.2 |
| 300 clients aged 10 minutes, 891 warm | 201 / 459 | | 38.4 | 190 | 16.2 |

"Peers asked" is above the 30 that was known, because it now includes the notes that peers passed on for a distant client, each counted as a peer.
With `sly` peers the rarest item had 3 honest copies: they pass audits, so repair counts them. No audit by a known peer can mend that.
`sly` has since learned more: it claims what it lacks on a first read, slows down part of the way, and lies about places. So later figures face a harder liar than this baseline did.

Under the stricter verdict, all of `workloads/small` still passed. These failed at that commit:

| workload | result |
| --- | --- |
| `aimed/stallers-24` | 11 of 40 refused |
| `aimed/hot-last-copy` | 499 of 1,200 refused |
| `aimed/last-copy-among-misroute` | still one copy at the sweep |
| `aimed/outgrown` | 26 of the sweep's traces refused. The workload's own clients were answered, probably since the last holder is also their only live bootstrap peer |
| `aimed/routers` | an item with 4 reachable copies |

The two `surround` workloads passed already, probably through routing's new choice of whom to name near a crowd.

My first `outgrown` was wrong twice. Newcomers of 0.25 MB did not start, as a store needs 4.4. At 4.4 they had room for a shard, and repaired everything. Now a shard is larger than their room.

## The shortcut for aged clients

80 peers, 60 clients aged 15 minutes, 335 warm requests, one run each, on the new read path with mirrors:

| | warm p50 / p99, ms | peers asked | KB from peers | KB from the client | state, KB |
| --- | --- | --- | --- | --- | --- |
| a real load, and 20 s between requests | 136 / 262 | 5.4 | 112 | 2.9 | 5.1 |
| a head start, and 2 s | 146 / 417 | 5.8 | 113 | 3.7 | 5.6 |

The shortcut did not flatter the client. The head start's peers are younger too, so this does not say which of the two made it slower.

## Overload

`experiments/overload` raises the load in one run, since a network that was slow to recover would otherwise start each point fresh. Each point is the second half of its step.
The first curve with uplinks as the limit was taken just after fetch and repair were rebuilt: 48 simulated peers at 5 Mbit/s, steps of 8 s, one run.

| offered, a second | 16 | 42 | 88 | 159 | 221 | 444 | 1,496 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| goodput | 16 | 45 | 100 | 138 | 138 | 121 | 68 |
| p99 of the answered, ms | 1,305 | 1,208 | 2,708 | 5,325 | 7,710 | 9,724 | 9,980 |

It was not back to normal within the 8 s that followed. The release's read path gave no curve: I stopped its simulation during the heaviest steps, at 20 CPU-minutes and 18 GB.

## A run on many machines

The attempt at full size was lost with the computer that directed it, after a load whose end had to be guessed. What changed, and why:

| change | reason |
| --- | --- |
| `collect --await`, and `start --load` | Each step ends when the machines say so. Bridges that shuffle must start together |
| a merge works before the traffic has a time | So there is a report after every step |
| the sweep replays one bundle in 32, and compares all by digest | A machine holds about 16,000 bundles, minutes of replay on one core. The digests are 24 bits, since 1,000 records should come in one copy of 64 MB |
| refusals go in the record's table | 10,000 of them take under 5 KB |
| a machine drops the requests of others | 720,000 lines would be scanned by every collection, on the core that serves clients |

These were tested with four machines on one host, and not timed at size.
