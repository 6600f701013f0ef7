# On starved cores, refusals outlast a flood by more than its check allows

**Open.** It is not new: the code from before the changes to a client's handling of its own lateness fails as often.

**Found by** the outside check, `blackbox flood -seed 110395571`, on a machine whose load was about 130.

**How it showed.** A gateway refused two requests with "the network is overloaded". They began 1.5 and 1.7 s after the greedy readers were paused, where 1.4 s are allowed.
The network was still slow then: most requests that began in the first 1.4 s took 0.7 to 1.9 s, and times were normal only after 2.3 s.

**Likely cause,** by reading and from those times. The 1.4 s are a peer's longest queue and a client's memory of one. A client gives this refusal only if a canary has been busy, or shown a queue,
in the last second, or since the request began. On starved cores, peers need longer to work off what is left of the flood, so canaries still say so. Their answers were not recorded.
The client's own backlog is no part of that rule. It can only delay a search, or a call's repeat.

**The comparison.** Both builds ran at once, each on two cores, and changed cores between runs. Each core also had 0 to 14 busy loops, and most runs shared it with other tests.

| with that seed | `7ad26e85` | with the changes |
| --- | --- | --- |
| on the crowded machine: runs that failed `found` | 1 of 3 | 1 of 3 |
| side by side: runs that failed `found` | 1 of 8, as "this server is busy" | 0 of 8 |
| the latest start of a refused request, after a flood's end | 1.53 s | 1.10 s |
| runs with `LATE` refusals, all with 6 loops or more | 6 of 8 | 5 of 8 |
| such refusals in all | 81 | 26 |
| runs that passed, with 0 or 4 loops | 2 of 2 | 2 of 2 |

So few runs could not show a small difference.

**Also seen, once.** With the changes, one of the three runs on the crowded machine failed "liars are banned". Its records were not kept, and the cause is unknown.
All 16 runs side by side passed that probe. In the four that were watched, 11 of 12 lasting clients had a ban within 2 s, and the other after 23 s.
Only one of this drill's liars sends junk, and the drill does not check that it holds a bundle. That a crowded load gave it none is a guess.

**Test.** The drill, which fails so only now and then, and only on starved cores. Its limits are unchanged.
