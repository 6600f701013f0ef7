# The load's tail and the partition's aftermath, on many machines

**The changes described here were made on a branch, `5e565ca6`, that was never released.** The entry is kept for its measurements.

**Questions.** [The last runs](quorums-first-on-many-machines.md) left four faults, and each has been worked on since, on one machine.

1. At half, the load's last 1% took 40% of its time, and the bridges ended 8 minutes later. Does half now load in well under 20 minutes?
2. Half refused 2 traces at its sweep. Does it now keep every promise?
3. Copying after the partition made the p99 790 ms. Is it now under 620?
4. Does a peer stay within 60 MB, and a bridge's process within 500?

One machine cannot say. It has neither 500 partners for each bridge, nor 10,000 peers at full weight, nor first packets that come seconds late.
A tenth runs first, and half only if the tenth keeps every promise.

## The tenth

It kept every promise, and took 46 core-hours. Each run was made once, on different machines, whose speeds differ by a factor of two. No change was measured by itself here.

| | [`df4c2f09`](../experiments/scale/results/tenth-quorums) | [`7992e1cb`](../experiments/scale/results/tenth-tails) |
| --- | --- | --- |
| half of the blocks are stored; 99%; all | 293 s; 333 s; 372 s | 237 s; 305 s; 343 s |
| the last bridge ends | 800 s | 624 s |
| the process with a bridge, most in the load | 481 MB | 442 MB |
| the largest peer, in the load; at any time | 70 MB; 73 MB | 60 MB; 67 MB |
| refused in the partition; outside it | 148; 0 | 101; 0 |
| warm p50 / p99 outside the partition | 178 / 788 ms | 160 / 650 ms |
| the same, of clients whose own machine was on time | 164 / 602 ms | 151 / 506 ms |
| from a death to 8 copies, longest | 264 s | 234 s |

- **The 20 s after the partition decide the p99.** In steps of 10 s from its end, it was 2,018, 978, 767, 896 and 597 ms. Without the first two steps, the run has 544.
- **Repair still runs flat to the end,** at 16 to 25 items a second on each peer, and peers keep 41 to 48% of each core. Mirrors, now counted apart, were under a tenth of the copying while the traffic lasted. So the guess that they were being refilled was wrong.
- **One machine was stuck.** Number 88 was of the faster half, but had no idle time from the mirrors stage to the sweep, while its peers mostly copied under 5 items a second.
  It took twice the median machine's packets. That would fit work that times out and is asked for again, but it had no profile, and the cause was not traced.
  Its clients had 110 of the 498 waits over 620 ms, and gave one quiet step of 10 s a p99 of 978.
- **A partition costs memory.** 59 of 1,740 peers passed 60 MB, and 46 of them had been cut off.
- The last copies queued for four machines. Meanwhile repair copied about 8,000 items to each peer.
- Two peers warned that nobody in reach had some data, though no block ended with under 7 copies. One was cut off, and the other was on machine 88.

Small datagrams between pairs of machines timed the faults: the destruction came at 120.5 s, and the partition lasted from 210.6 to 241.4. Merged with those times, the wait outside it is 160 / 628 ms.
Three machines wrote profiles, and are left out of the figures for memory. Their peaks were no higher. Four more ran `perf`, three times for 12 s in the traffic.

## Half

[It](../experiments/scale/results/half-crawling) ran once, at `b64448ef`, and took 280 core-hours. **Its load slowed to a crawl, and was stopped after 960 s with a quarter of the blocks unstored.**
So the answer to the first question is no. No traffic ran, and the second stays open.
`lab merge` gave it a `load_s` all the same: 1,518 in `machines.json`, and 1,528 in `report.json`. It now gives an unfinished load no `load_s`, `backfill_s` or rate.
Those were changed to `null` by hand in the committed results of this run, of `tenth-stalled` and of `100-stalled`.

| seconds after the bridges start | 200 | 300 | 400 | 500 | 600 | 700 | 800 | 900 | 950 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| stored at [`bec88d65`](../experiments/scale/results/half-refusing), % | 4 | 38 | 78 | 94 | 99 | 99.5 | 99.7 | 99.7 | 99.9 |
| stored at `b64448ef`, % | 1 | 9 | 21 | 28 | 46 | 62 | 71 | 74 | 75 |

- **About 15 machines held up all the others.** At the end 99% of the receipts were in, and the mean machine's peers and bridge used a quarter of its core. But 479 of 499 builders named one of 14 owners as what they waited for.
- **Those owners had no idle time.** In the five that were examined, the bridge's process got 6 to 10% of the core, and the peers 17 to 30%. On the worst, the host took over a third, and the tunnels about two fifths of the rest.
- **Most had parked nearly all their lots as short of peers:** 11,428 of 11,428 on the worst, whose count only grew. That would fit a starved bridge that takes its own lateness for the peers'. It was [traced afterwards](bugs/slow-owners.md).
- **A slow owner was seldom given up.** Builders logged that 302 times in all, and only once for any of machines 315, 284 and 114, which 192 of them waited for. Nearly all had begun their backups by 600 s, and those did not end the wait.
- **Nobody stands in for a builder.** Two machines had none of their own blocks stored. So even perfect deputies would not have finished this load.
- The process with a bridge reached 525 MB, and a peer 69. No bridge was killed.

**Worse machines, or worse code?** One run cannot say. In the load's first 200 s, the median machine lost 16% of its time to its host, against 15% in the last run. But ten lost over 25%, and then none had.
The load was far behind by 300 s, and [larger parcels](the-last-percent.md#what-each-change-gains-by-itself) were expected to delay the median.

**Departures from the steps.**

- One machine was replaced before the load. About 1,000 packets a second kept it fully busy: it took 254 s to join, and had written none of its blocks at 375 s. That flatters the run, and the bridges started at 570 s. The slowest other machine was ready at 335 s.
- The load was judged by the last 50 machines, of which 28 said `STALLED`, with 58% stored. They were not typical: of all, 187 said it. At 1% a minute, and slowing, it needed 25 minutes more at least, but it might have ended.
- Machine 179 was lost just as the run was stopped, with its record. Its blocks count as unstored.
- This build was 41 commits past the tenth's, and was not rehearsed. Three machines wrote profiles, and three of the slowest ran `perf` for 12 s. Logs were gathered from all machines twice in the load.

## Next

1. Show this on one machine: 3% of the machines at a fifth of the speed, with `bec88d65` and with today's code. Run no larger test before that passes.
2. Have a third bridge stand in for [a team of two slow ones](bugs/slow-owners.md#what-might-work).
3. Let a load end without its slowest builder, or give a bridge its share of a full core.
4. Half's sweep, and the 20 s after a partition.
