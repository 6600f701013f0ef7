# What a peer spends beside packets and plans

**Decision.** Garbage gets more room in a large network, the second processor goes soon after its work, small items are read many at a time, and the gauge of the run queue keeps its files open.
The chores' timers and the audits stay as they are.

## The problem

On 100 and 500 one-core machines, twenty calm peers took 27 to 34% of their core. In [every phase](where-the-time-goes.md) the collector had 12 to 18% of that, and the store's reads about 8%.
The rig here is `PEERS=24 BLOCKS=40 experiments/scale/calm` on two threads, whose peers took a third of them too. Other work kept the machine at a load of 100 to 230, so shares and counts hold, and times do not.

## On a hundred machines

`e9183d03` had all but the second processor's change, among many others. Each figure is one run, and the profiles are of 60 peers.

| | `7ad26e85` | `e9183d03` |
| --- | --- | --- |
| the collector in the load, CPU-seconds and share | 72, 11.6% | 22, 4.9% |
| the same in the hard tenth's traffic | 119, 15.7% | 95, 11.5%, with more copying |
| its share in the usual tenth's traffic | 15%, on 500 machines | 7.2% |
| peers' part of a core in the calm, against a must of 18% | 32.8% | **24.8%** and 23.1%, with repair still at work |
| the median peer's peak, MB | 54 | 61 |
| the largest, against a must of 96 | 79 | 66 in the usual tenth, and **131** in the hard one |

**The 131 MB is not explained.** That peer had been restarted, on a core that then had no idle time for minutes, and it still had 118 MB eight minutes later. So the memory was probably live: a heap of that size gets the same 4 MB of garbage as before.
The next five were on restarted machines too, and none had a profile. One guess is the planner, whose walk makes a candidate for every peer that it passes, in every shard.

## `runtime.asyncPreempt` is not a cost

It had 12.7% of the load's profile, and 8.6% of the rig's. `perf`, which needs no signal, gives it 0.01% of the same load, and 0.3% to all the handling of signals.
On a shared core Go's monitor takes a goroutine that waits for the core for one that has run too long, and signals it. The profiler's signal is then probably delivered just behind that one, and is charged to the first instruction of the preemption. **The time is its caller's.**

## The collector

A peer let garbage take its runtime to 31 MiB, and never gave it under 4. In a tenth the live heap is 13 to 17 MB near a stage's peak. In the rig, stacks, gaps and the runtime's tables take 11 more. So it collected after every 4 to 6 MB, as the rig did.
Nothing forces collections. Each one also empties the pools, whose buffers are then allocated again, and shrinks stacks, which grow again.

| change | gain by itself | cost |
| --- | --- | --- |
| each known peer past 256 adds 5 KB to the 31 MiB, up to 16 | the rig, told of 2,000 peers: the collector's share of a load 11.3 to 7.4%, and of calm traffic 11.0 to 6.5% | the median peak 53.4 to 60.5 MB, and the worst 57.8 to 62.7. A burst gets no more than before |
| the room is used once collections would come under a minute apart, where it was a second | with the next row, 13.3 to 11.7% and 15.9 to 14.3%. The rig had little room to give | a peer that makes over 100 KB of garbage a second keeps more pages |
| the other commands' flags are let go after parsing | a new process has 9,500 objects to scan, not 14,100, and 0.4 MB less | |
| a limit a twentieth higher, so that the runtime would stop handing back pages | **not kept:** page faults 4.1 to 3.0%, and `madvise` 1.7 to 1.3%, in one sample each | up to 1.7 MB |

**The first row is a trade of memory for time.** It stops at 256 peers because the outside checks hold a small network's peers to 60 MB, of which the program's own pages are up to 21. So those checks no longer show what a peer takes among thousands: a tenth does, against its must of 96.

Allocation is flat. The largest source has 4.5% of the bytes, the transport about a fifth together, and copies of the table of peers as much.

## The store

Times are of a warm folder, with 1,900 locators in the shard, in three turns of each build.

| change | in the hard tenth's traffic, before | gain by itself |
| --- | --- | --- |
| a pull reads locators in spans, with their list. Each had taken a read of its head, of a page of the index, and of its frame | pulls served, 4.6% | 11.4 to 16.0 ms, now 4.6 to 6.0. Half of the rest checks each stub against the log |
| the same for a showing | 2.8% | 12.5 to 18.2 ms, now 6.2 to 8.9 |
| both read a contract's code once for each shard, and not for each bundle. My first version read it once for a whole group, whose shards may have copies of their own: a tester (a model) found that | | a pull of bundles takes 10 to 23% less, and a showing 2 to 8% |
| a listing's sixteen parts take one reading of the index, at both ends | 1.2% | 36 to 301 µs, now 14 to 39 |
| a scrub asks the index whether a bundle's code is listed. The code's bytes are checked with their own table | 0.8%, of the scrub's 2.5 | no read for each blob. Scrubs had 1.6% of a tenth's load, and now 0.7. A warm folder of mostly locators showed no gain |

A load's writes were left: 3.7% is the kernel copying into its cache, 1% the fsyncs, and no other part has over 1.1%. Less would take another format, or fewer checks.

## Wakings

Go's tracer counted what six calm peers woke for, each second: the lab's emulated network 18 times, the socket 14, paced replies 6, calls' timers 1.5, and **all chores together under 3**. So the wakings are the packets'.
The monitor thread adds 40 to 60 task switches, and 6 to 8% of the time, which Go's profile does not show.

| change | gain by itself |
| --- | --- |
| the run queue's gauge made ten ordinary calls for each of 16 threads every second, which woke the monitor. It keeps its files open, and reads them raw | it had 1.1 to 2.4% of the time. Raw calls that still opened each file took 92 µs a reading, and these take 32 |
| [the second processor](clients-first.md) outlasts a check by 200 ms, not 5 s. A peer that repairs or audits had kept it all the time, and woke a second thread for each packet | **16.0 to 14.9 ms a second (-1.2, with a standard error of 0.4), and 299 to 228 task switches.** Each of 48 peers changed sides every 15 s, 18 times, with half on each. With 20 ms, and all peers changing together, switches fell as much and the time did not |
| a question about holdings starts no goroutine unless it lasts a second, and a call to the disk sets no timer of its own | not measured apart: about 0.6% together, by the profile |

These were set from outside, on the monitor's thread alone, in 28 rounds of random order. An earlier trial in fixed order showed 7%, which was probably the lab's own cycle.

| the monitor | a peer's ms a second | its task switches |
| --- | --- | --- |
| as it is | 13.95 | 202 |
| as a batch job | 13.94 | 192 |
| with a slice of 10 ms | 14.65 | 201 |
| with 10 ms of timer slack, which takes privilege | 13.66 | 163 |

[fewer-sends](fewer-sends.md) has a way to give it slack without privilege, which was kept.

## Audits and polls

In the hard tenth's calm a peer made 2.4 audits a minute, of which 0.8 failed, and received under 1 MB a minute beside its pulls. Audits were 1.3% of its time, and polls 0.6%.
In the rig, just after a load, one audit in twenty was routine, and the rest were of new partners, suspects, liars and mirrors. A spot check in place of the whole read, wherever the asker has the item, might save half a percent. It was not built.
The calm also had 40 listings a minute, beside pulls that had not ended.
