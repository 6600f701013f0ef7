# Less work after a partition

**The changes described here were made on a branch, `5e565ca6`, that was never released.** The entry is kept for its measurements.

**Decision.** A shard's wait for a partition runs from the silence that made it scarce, and only a nudge that follows a silence is about it.
On a machine that is over 40% busy and has clients, peers take turns at work that can wait.

## The problem

On [100 small machines](quorums-first-on-many-machines.md), peers kept half of each core from a partition of 30 s to the end of the run. The p99 outside the partition was 788 ms, against about 450 before the faults.

**Wrong guess.** Mirrors had fallen from 6 a peer to under 4, so their refill was blamed. But the records' 20 items a second already left mirrors out. The mirrors had become owned copies, or made room for those.
A machine's pulses now count both.

## What was copied

The lab's simulation ran with a counter on each job, call and change of custody. It had 200 peers, a fifth of them liars, on disks three quarters full. A tenth died, and 90 s later three tenths were cut off for 30 s.
A partition alone had copied nothing in the tests. After deaths, and with full disks, it copied two to four times as much as the deaths did.

| cause | fix |
| --- | --- |
| The wait of 27 s ran from the first silence that a peer knew of. One death 90 s before, or a liar that came and went, ended it for all of that peer's shards | Each shard has its own start, from its last silent holder and the sound partners that fell silent with that one |
| A peer with under 24% free declines places in the core, and every owner nudged it again and again. When nearer owners fell silent, it took such a nudge for a call to replace them | A silent owner displaces it unless the nudge came later. No such nudges are sent while a place is kept, and otherwise one in 10 minutes |
| Those nudges also started its clock. When it was needed it had already run out of time, so a farther peer got the shard. Later it took the shard too | Its time runs from when it has a place |
| A mirror replaced a silent source at once, with a first audit of a whole block | It waits 45 s |
| A partner that was last seen while it started stayed "hidden", and a mirror's walk passed it over | That is forgotten when pings of it end |

These are for each peer, in the 2 minutes from the cut, on seeds 7201 to 7203, which were not tuned on. Each is one run. The later build also has [fewer pings](cost-of-rest.md).

| | before | after |
| --- | --- | --- |
| items copied, but for mirrors | 61, 124, 144 | 9, 19, 26 |
| for mirrors | 17, 16, 8 | 17, 13, 5 |
| proofs | 2.0, 6.2, 6.5 | 0.4, 1.2, 1.0 |
| audits | 13, 27, 35 | 11, 13, 14 |
| plans | 117, 182, 192 | 76, 108, 109 |
| calls | 969, 1,679, 1,900 | 620, 795, 823 |
| in the 90 s after the deaths: items, but for mirrors | 27, 44, 39 | 32, 38, 40 |
| and for mirrors | 5, 4, 2 | 8, 13, 4 |

The fixes were not measured apart, except that one run with only the second and fourth gained nothing. The last row is worse, perhaps because mirrors are now chosen later after the start.
**A partition still copies something.** The larger side gives each last copy a second at once, and now and then its sample takes the cut for deaths.

## Giving way

Work that can wait rested three times as long as it had taken. But a copy takes its time on the line, so 20 peers at that pace could still fill most of a core.
No peer can see that from its own work, so each now reads the machine's load from `/proc/stat`. A fixed slow pace would have taken days to fill a large, idle peer.

The rest after a choice of mirrors grew from 10 s to 40 ms for each shard around the peer, which is 40 to 80 s in a large network. Its share of the peers' time in traffic fell from 6.1% to 2.1%.

## On 100 machines

One run, at `7992e1cb`, with many other changes in it, had 160 / 650 ms outside the partition, against 178 / 788. **That still misses 620.** Without the 20 s after the healing it was 544. The longest repair took 234 s.
Mirrors were copied at under 2 items a second from the deaths' repair to the end of the traffic. Other copying stayed at 16 to 25, and peers at 42 to 48% of each core.
In all that was 7% of what a peer holds, on both sides of the cut, where a tenth of all copies had died. So most of it may be the deaths' own repair. That was not shown.

One machine was full for 11 minutes, took in 1.7 MB a second, and stored almost none of it. It had no profile. But an audit that times out in an overload counts for nothing, and was repeated at once, eight at a time.
Now 20 s without audits follow. Showing items for proofs had 6.7% of the peers' time, so a crowded peer now puts proofs off down to 5% of free room. Neither change was in that run.

## What failed

| idea | why not |
| --- | --- |
| A shard that still has 3 or 4 copies waits 45 s, not 27 | After the death of two fifths, such shards must have five copies within 45 s |
| A mirror whose sources are both silent looks for no owners while the silence may be a partition | In a small network, a mirror that was the last copy was rescued late |
| Plans wait four times as long on a crowded machine | Not run. A recruit does not know that its shard is scarce until it has planned |

## Left

On seed 7110, 22 peers lay by chance where 11 are expected. Some peers took them for a crowd, and the rest did not. Those that did nudged ever farther peers, which refused, until the run ended. [That was fixed later](bugs/owners-disagree-about-a-crowd.md).
