# A tenth of the full test

**Problem.** No run at full weight had reached its end on more than 50 machines since [the stall](backfill-and-repair.md). The full test costs too much to be the first try.

**Outcome.** 100 machines ran `eaef0ae` from start to sweep. Nothing was lost or wrong, and the merge failed all the same: the sweep found a fault that no smaller run had.
[Its reports](../experiments/scale/results/100-full-weight) have the figures: 654 s to the last stored block, and 282 / 958 ms outside the partition.

## New clients that never asked again

At the sweep each of 90 machines starts a client, which sends four requests at once. 32 of the 360 were refused after 10 s, with "0 of the 16 peers asked have answered".
Their sister requests, from the same socket, had answers in 0.3 s. The record said that each had made exactly 16 calls, one to each peer of the root file, and had received no byte.

My first guess was a race among a new endpoint's calls. But all 360 requests had reached the same 16 peers within a few milliseconds, on cores that were full. So the likely answer was "busy" from all of them;
the record does not say. A test in which every peer is busy, or the line is down, for a moment gave the same refusal, and showed two faults. Neither needs a large network. The command line starts anew for each trace, and so had both.

- **Busy.** A peer in trouble keeps its place in the search's window of three until it is written off, one at a time and up to 1.6 s apart. Sixteen were asked at once, so the window never opened.
  Each write-off calls for a test of the line, but no guide was left that had not been asked.
- **Silent.** Open calls share about two repeats in each wait. Each call counted its own turns, and they had all begun together. So none went for 8 or 16 waits, and then all did.

| option | verdict |
| --- | --- |
| A peer that holds a place may be asked again without a free one | Not built. Every busy peer would be asked at its own pace, which undoes the budget for overload |
| Guides take no place in the window | Not built. It changes every search, to mend those of new clients |
| **The test of the line goes to the least tried of the root file's peers** | Kept. It uses a call that was due anyway, so the rate is the old one: at doubling intervals |
| Repeat by chance, with odds of 2 in n | Not built. It has the same mean, and no bound |
| **Calls take different turns, by their number** | Kept |

Simulated, with 100 peers 80 ms away, one run each. The first change mends the upper rows and the second the lower; they were timed together.

| time to the bundle | new client, 16 entries: before | after | warm client: before | after |
| --- | --- | --- | --- | --- |
| all busy for 0.3 s | refused | 0.5 s | 0.6 s | 0.5 s |
| all busy for 3 s | refused | 3.3 s | 3.3 s | 3.3 s |
| the line down for 1 s | 8.3 s; refused with 32 entries | 1.4 s | 2.3 s, 101 calls | 1.3 s, 14 calls |
| the line down for 3 s | the same | 3.4 s | 4.3 s, 68 calls | 3.3 s, 16 calls |

`TestAFetchOutlastsAMomentInWhichNobodyServes` holds these. The sweep has not run again on 100 machines. `experiments/scale/rehearse 10 10` ran it with 200 peers on two cores, at `fd4fdef`: none of its 40 traces was refused. In the traffic before it, 6 of 6,614 were, and no answer was wrong.

## Where a load's time goes

| minutes after the bridges start | the median machine's core | what is waited for |
| --- | --- | --- |
| 0 to 6 | full | everybody's processor |
| 6 to 11 | from 95% down to 44% | the slowest machines' peers. Counts of stored blocks stood at about 380, 780 and 1,190 on all machines alike: the last three owners |
| 11 to 13.4 | about 40% | the last copies, and the bridges' farewells |

Of a full core, peers had 37% and the bridge 9% in user mode. The kernel had 40%, and the host took 14%. On 25 machines `perf` gave the tunnels' process 14% of the samples,
and the kernel's own threads 11%. No system call had over 3.3%. So user time, which is all that Go's profiles showed well, is under half of the wait.

With the bridge's [changes for that tail](../docs/protocol/writing.md) and less processor time, at `b59d59a`, 25 machines stored everything in 373 s, against about 490 before. Each was one run, on different machines.
Their bridges still ended between 347 and 585 s.

## The wait

| seconds of traffic | warm p50 / p99 of each 10 s, ms | what goes on |
| --- | --- | --- |
| 60 to 160 | 220 to 242 / 519 to 597 | a tenth of the machines die at 114 s, which does not show |
| 160 to 210 | 285 to 335 / 728 to 941 | repair sends 1.5 Mbit/s a peer, and takes half of the core |
| 210 to 240 | 374 to 530 / refused | the partition |
| 240 to 250 | 507 / 3,020 | |
| 250 to 330 | 308 to 390 / 807 to 1,184 | repair again |

Repair yields to clients within a peer, but not to those of the 19 other peers on its core, or to the process that delays their packets. Volunteers share no core, so no rule was added.

No peer kept a mirror. It offers them while it owns under a quarter of its capacity, and here it owns 43%. At that share a large site's mirrors would just fit, and a small site's would not.
A mirror that clients expect and do not find [costs more than none](four-sites.md#three-versions-with-no-liars). A higher threshold was not tried.

## The plan for 1,000

The machines were ready in 2.3 minutes, and had stored everything 10.9 later. The bridges' tail took 2.5, finding places 2, and the traffic with its sweep 8.4. That is 26 minutes,
and 37 with 11 for starting the machines. What is not known is the cost of 20,000 peers joining, and of tunnels that delay first packets.

Two things wasted machines here. Profiles are written only when a stage ends, and together they were too large to fetch with the records. And each step waited for me to give the next one's time.
