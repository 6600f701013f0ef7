# Three hundred machines

**Questions.** [A tenth](the-tenth-measured.md) kept every promise once, after its slowest machine had been replaced.

1. Do the promises hold on 300 machines, with the slow ones left in?
2. Does the load's time grow with the size? Each machine has the same weight, but a bridge reads from three times the sources, and a peer knows three times the peers.
3. Which slices are last, and who refuses?

One machine cannot say: the run has 6,000 peers and a terabyte of disks, and its tunnels and host take nearly half of each core.

## Rules, fixed beforehand

- Weight, workload and faults are the tenth's. The last tenth of the machines are destroyed, and the 27% before them are cut off.
- Slow machines stay, and their refusals count. Only one that is lost, or is not ready five minutes after the step `join`, is replaced.
- The mirrors' stage begins when the bridges have ended, or at the latest 150 s after the last slice was stored.
- The faults are listed for the merge at the times when they really came and went.

## Building before the peers start

In the last tenth, one machine had not built its blocks after 265 s, since its idle peers filled its core. A machine now builds first, as long as the load waits for it.
A typical one built in 31 s, and the slowest in 140 s. All were ready 210 s after the step `join`, and none was replaced.

## The first run: the load did not end

[The run](../experiments/scale/results/300-stalled) was `a598475b` with that change. It took 32 minutes and 157 core-hours.
Half of the slices were stored after 431 s and 90% after 518, against the tenth's 361 and 411. **Three never ended,** so the report counts no block as stored.

| slice | bundles stored at 600 s | why |
| --- | --- | --- |
| 158 | 21% | Its own machine. The core was full at 300 to 500 packets a second, where others send 2,000 on 60% of theirs. The bridge had a tenth of it, and would have needed 50 minutes more |
| 112, 113, 114 | 59, 23, 62% | A sparse region, whose peers are due twice the usual shards. With a quarter of them liars, the fifth signer was on a machine of half the usual speed. Bridge 113 had read nearly all by 150 s, and half of its core was idle |
| 281 | 77% | 38% of its copies were due to liars, and 12% to slow machines |

Machine 158 held up the others too, as a source. Bridges logged 111 times that it had sent nothing for a minute, all between 180 and 300 s.

**A wrong guess** was that the sparse region's peers were full. Some were, at 780 s. But slice 113 had crawled from the start: 4% at 150 s, and 10% at 330.

**A departure.** The mirrors' stage began at 677 s with three slices unfinished, to learn who refuses under the faults. That build's sources stop serving then, so 112 and 113 could not end either.

| what the traffic showed | |
| --- | --- |
| answers checked; wrong | 181,040; 0 |
| invalid responses; detected | 8,422; 8,422 |
| final traces; refused | 1,068; 0 |
| refused outside the partition | 1,657, or 1.0% |
| of those, on machine 158 | 550: all that it asked. Its packets left up to 255 s late, and its bridge was still at work |
| on machine 289, of half the usual speed | 117, in the first minute. Its peers' repair had filled its core since the load |
| on all others | 990. About 540 were for bundles of slice 158. Most of the rest were for locators that nobody ever got, probably of the unfinished slices |
| p50 / p99 of the answered, without those two machines | 247 / 980 ms |

One machine such as 158 refuses 0.33% of all requests by itself, where 0.1% is allowed.

## The second run

**Question.** Does the load end, once [a slow machine hands its slice to another](a-slow-machines-slice.md) and [a sparse region's quorums spread](sparse-regions.md) to further hosts? And does the slowest machine then still refuse?
The rules are the same.

**The load ends, and the slowest machine still refuses, which breaks one promise.** [The run](../experiments/scale/results/300) was `33bc0cd3`. It took 35 minutes and 173 core-hours, and no machine was replaced.
That build had a rule for rescues that was undone afterwards (`80a22c3b`), and took five signers for a spread bundle where later ones take ten. The changes ran together, so this does not say what each gains.

| | |
| --- | --- |
| the last block stored, from the bridges' start; from the step `join` | 624 s; 925 s |
| slices handed to another machine | 13. All were stored by 550 s, the slowest machine's after 513 |
| answers checked; wrong; blocks lost | 182,483; 0; 0 |
| invalid responses; detected | 2,149; 2,149 |
| final traces; refused | 1,080; 0 |
| fewest honest copies, of 5 | **4** |
| refused outside the partition, of 165,987 | **629, or 0.38%,** where 0.1% is allowed |
| of those, on machine 137 | 561 of its 569 |
| on machine 148 | 68, all in the first 50 s |
| on the other 298 | 0 |
| warm p50 / p99 outside the partition | 230 / 812 ms; 229 / 736 without machine 137 |

- **Machine 137** took 143 s to build, against a usual 32. Its core was full before the first request, with no bridge running, at 250 to 650 packets a second. Its clients got 8% of it.
  So the bridge was not why machine 158 refused in the first run. Without this machine, 0.04% were refused.
- **Machine 148** built at the usual speed, but its core too was full at 900 to 1,300 packets a second. Machine 99, which built in 101 s, refused nothing. So the build's time does not tell which machines will refuse.
- **The sparse regions are still last,** but they end. Slice 113, which had 23% at 600 s in the first run, was stored by 540.
- The cut took 2.9 s to reach all machines, and its healing 2.3, so it is listed as 210 to 242.3 s. Listed as 210 to 240 s, it leaves 635 refusals outside.
- The mirrors' stage began 149 s after the last slice was stored. By then 241 of the 300 bridges had ended.

**No larger size was run,** since a size is tried only once the one below has kept its promises. The whole would take about 45 minutes and 700 core-hours, ten of those minutes to start the machines.
Both runs had one machine in 300 whose own peers and tunnels filled its core, so the whole would have about three, and refuse 0.3%.

## A tenth, on a later build

**Question.** Does a tenth keep its promises with no machine replaced, and how near do the changes since the last one bring it to its targets? The rules are the same.

**It keeps them, and meets two of its three targets, but on better machines.** [The run](../experiments/scale/results/tenth-fast) was `67b3c136`, which lacks three later changes to spread bundles. It took 25 minutes and 40 core-hours.

| | this one | [the one before](the-tenth-measured.md#with-clients-that-get-over-a-stall) |
| --- | --- | --- |
| load, s (450): half; 90%; last | 305; 354; 381 | 361; 411; **522** |
| p50 / p99 outside the partition, ms (180 / 620) | **186** / 520 | **217 / 720** |
| wrong; lost; refused outside the partition; final traces refused | 0; 0; 0; 0 | the same |
| fewest honest copies | 6 | 5 |
| watched blocks still under eight | 2 of 42 | 15 of 40 |
| machines replaced | 0 | 1 |
| a core's signatures a second | 45,000 | 33,000 |

**The machines may explain all of the gain.** They were 35% faster, and the load was 37% faster. None was slow: the longest build took 35 s, and no slice was handed over.
So this run does not show that the changes sped anything up, nor that a tenth with a very slow machine keeps its promises. The 300 before it says that one would not.

The last block was stored 478 s after the step `join`. The mirrors' stage began 148 s after that, when 97 bridges had ended. It is listed as cut off from 210 to 241 s.

In all three runs, the destroyed machines' records were gathered 11 to 15 s before their deaths, so their last requests are not counted. The three took 370 core-hours.
