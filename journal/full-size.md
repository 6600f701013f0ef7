# The full size

**Questions.** The full test is 20,000 peers and 2 million blocks on 1,000 one-core machines. The largest run of this design had [300](three-hundred.md).

1. Does the load end, and within 1,200 s of the peers' start? Each bridge now reads from 1,000 sources, and each peer knows 20,000 others.
2. Do the promises hold through the faults, with every slow machine left in?
3. Where does the time go at this size, and which costs grow with the size?

No smaller run can say: from 100 to 300 machines the load took a fifth longer at the same weight, and nobody knows why.

## Rules, fixed beforehand

- The product is `1f05e1b9`. Weight, workload and faults are the tenth's: the last 100 machines die at 120 s, and the 270 before them are cut off from 210 to 240 s.
- No slow machine is replaced. Only one that is lost before its blocks have been read is.
- The bridges start once all machines are ready, or at the latest about six minutes after the step `join`.
- The mirrors' stage begins at the latest 150 s after the last slice is stored. If under 2% of the slices are left at about 1,000 s, it begins then, to learn what the faults do. A load that stalls is stopped.
- The dying machines' programs are killed first, and the machines destroyed once their records are in. So their last requests count too.
- The faults are listed for the merge at the times when they really came and went.
- Four machines write profiles.

## A thousand machines could not be had

The pool refused more than 500. So the run is **half of the full test:** 10,000 peers and a million blocks on 500 machines, with the same weight on each. The questions and rules stay, with 50 machines that die and 135 that are cut off.

Its ledger's index was cut from the full one, which saves 90 minutes of CPU. The same cut at 2,400 blocks gave the pin of an index that was built afresh, and each machine checks its range against it.

## The run

[It](../experiments/scale/results/half) ran once, through its faults to its sweep, and took 44 minutes and 347 core-hours. No machine was lost or replaced. [where-the-time-goes](where-the-time-goes.md) has its table.

| | | allowed |
| --- | --- | --- |
| the last block stored, from the step `join`; from the bridges' start | 1,197 s; 919 s | 1,200 s, at twice the size |
| answers checked; wrong | 305,206; 0 | 0 |
| blocks lost; counted as stored on under five hosts | 0; 0 | 0 |
| invalid responses; detected; honest peers banned | 8,265; 8,265; 0 | |
| final traces; refused | 1,800; 0 | 0 |
| refused outside the partition | **1,914, or 0.70%** | 0.1% |
| warm p50 / p99 outside the partition | **237 / 1,320 ms** | 200 / 700 |
| fewest honest copies: of a bundle; of a shard's locators | 5; **4** | 5 |
| watched blocks that fell under eight copies; still short five minutes later | 54; **26** | |
| peers' part of a core in calm traffic | **30%** | 18%, on a tenth |
| the largest peer; the largest process with a bridge | 93 MB; 923 MB, with two slices | |

So the load ends, with no time to spare for twice the size. One promise breaks. And the load does grow with the size, mostly for reasons that are still unknown.

## Bugs

None is fixed, and none has been reproduced on one machine.

1. [Full cores refuse their own new clients](bugs/full-cores-refuse-new-clients.md), for up to four minutes.
2. [Four shards' locators ended on four honest hosts](bugs/locators-on-four-hosts.md), and repair made 7.7 items a second.
3. [Three peers reported lost blocks](bugs/loss-reported-after-a-load.md) before any fault, and none was lost.
4. **One slice crawled.** It had 22% when half of the others were stored, and ended 297 s after 90% had. [The table's entry](where-the-time-goes.md#the-loads-tail) has its counters.
5. **14 bridges found items on under five hosts at their end,** and offered them again: 185 bundles, and the locators of 77 shards. One also published an epoch's item that the peers lacked.
   The lab had counted five signers for every bundle and locator. Signers that forget, and slow ones that did not answer, would both explain it. The logs do not say which.

## Departures

- The cut took 8.8 s to reach all machines, and its healing 9.6, so it is listed as 210.1 to 249.7 s. No request from 237 s on was refused.
- The 50 machines' programs were killed at 120 to 122 s, so `machines.json` lists them as killed. The machines were destroyed about 20 s later.
- The mirrors' stage began 141 s after the last slice was stored, when 490 bridges had ended.
- Until then, every machine's state was fetched eleven times, and its record and receipts gathered once.
- Five machines ran `perf`, ten times in all, for 10 to 20 s. One that did so in the traffic, and one of the four with profiles, made 136 of the refusals. Without those two it is 0.66%.
- The peers have no profile of their join, since they start after that profile has begun.
