# The tenth, measured from inside

**Questions.** [The last tenths](tenths-of-today.md) loaded late, made no mirrors, and collapsed after their partition. Fixes that worked on one machine did nothing on a hundred.

1. Which work fills the cores in each phase, and which packets? Why does it go on after the partition?
2. Why are no mirrors made?
3. What does the bridge of a slice that lags wait for?

One machine cannot say. A tenth takes 100 cores and 350 GB of disk, and its tunnels and host take a third of each core.

## Method

[`probe.patch`](../experiments/scale/probe.patch), on `1e9bda49`, has every process write its counters every 10 s: calls and packets by kind, repair's jobs by cause and outcome, and its planner's state.
Each bridge lists its longest queues every 5 s. Two to six machines also write profiles every 30 s.
All runs here had that patch. Its cost was not measured. In the first three it missed the bytes of pulls that took under a second, so figures for bytes pulled are lower bounds.
Processors differ between runs, and by up to a factor of two within one.

## The diagnosis

[One run](../experiments/scale/results/tenth-diagnosis) of `1e9bda49`, with the lab's backups off. It loaded in 499 s, refused 20.6% of requests outside the partition and 81 of 360 final traces, and ended with 3 copies of one block.
Nothing was wrong or lost, and all 21,320 invalid responses were detected. It took 46 core-hours.

### The load

- **It starts slowly on full cores.** A machine's peers signed for 1.0 MB/s in the first 30 s, 4.5 in the next, and 11 from 100 s on. In the first 30 s they made 190 reads and 200 pings a second.
- **Sources are not the wait.** Bridges had read nearly everything by 100 s.
- **A slice with few peers falls behind.** At 150 s the last had 17 to 20 working peers, and the first 27 to 43 (correlation 0.57). A host's window gives each bridge a like share, whatever it has left. That is why the same slices lag in every run.
- **The end belongs to slow hosts.** Five machines had stored 0.26 to 1.1 GB at 300 s, against a median of 2.0. Their peers headed the last slices' queues, while a fifth of all cores idled.
  The bridges gave up on them 105 s after the last quorum, and left them with holes. An earlier entry ruled slow machines out, but it looked only at the bridge's own.

### Why there were no mirrors

The cores were 80% full with no client and no fault, so the share for spare-time work stayed at its least. What filled them did not draw on that share:

| a machine, a second | 240 to 120 s before the traffic | calm traffic | 30 to 90 s after the deaths | after the partition | 10 to 100 s after the last request |
| --- | --- | --- | --- | --- | --- |
| idle, % | 21 | 15 | 2 | 0 | 0 |
| polls | 54 | 76 | 72 | 68 | 94 |
| nudges | 24 | 33 | 64 | 84 | 76 |
| pings, without repeats | 268 | 131 | 88 | 61 | 77 |
| clients' reads | 0 | 25 | 89 | 311 | 0 |
| kB pulled as for a loss | 596 | 1,000 | 1,400 | 560 | 878 |
| kB pulled in spare time: places; spare copies; mirrors | 98; 6; 0 | 147; 11; 2 | 84; 8; 0 | 5; 1; 0 | 41; 5; 0 |
| a peer's shards at risk, of 60 to 80 | 1.7 | 5.6 | 24 | 67 | 36 |
| lateness of answers, ms | 106 | 188 | 580 | 953 | 746 |

**A wrong guess** was that spare copies for the region of 16 took the mirrors' time. They got next to none either: a block ended with 8.4 copies.
The holes that the load left were filled as if they were losses, which no share bounds. Peers also copied 40 to 60 slices of their tables a second, mostly in a loop that runs while a liar holds one slice up.

### The collapse

**It begins with the deaths,** and the partition only completes it. On four machines, after the partition:

- Two thirds of nudges and half of the polls passed their 10 s unanswered, and were sent again.
- Nine audits a second timed out and began again, and 0.05 ended well. So no copy came to count, and no shard ceased to be at risk.
- The kernel dropped no packet, and fewer were sent than before the faults. The queues were inside the peers.
- A quarter of their goroutines waited for the socket's lock on sending: 66 in each peer. The dumps followed the writing of a profile, which overstates that.
- No one function stood out. Serving took 22% of the peers' time, the collector 21%, sending 13% and plans 13%.

## With one bound on repair

**Question.** Does a tenth come through its faults once all of repair but last copies draws on the share, and late answers bring fewer calls?

**Yes, but two slow machines' clients did not.** [The run](../experiments/scale/results/tenth-one-bound) was `f4420821` with the first versions of those changes. Its bridges made two offers at once for a quorum, which was later undone.
The changes ran together, so this does not say what each gains.
Of the 63 machines outside the cut, 61 refused nothing. No final trace was refused. One promise broke: 0.91% of requests were refused, against 0.1%.

- **One machine refused 523 of its 665 requests,** from the first second, and another 41. The first gave its 40 clients 9% of its core. Their packets left up to 33 s late, and they went on writing 480 a second, where 40 is usual.
- **The load took 623 s.** Peers signed for 9.7 MB/s against 11, on machines of the same speed. Offers took 8 s against 5, and repair pulled 0.5 MB/s or more while bridges were still at work.
- **Its last slice was a slow machine's own.** That bridge checked 3 bundles a second, against 19, and was still reading at 470 s. The next ended 95 s sooner. The backups that had just been removed were meant for this case. That machine also wrote profiles.
- **There were still next to no mirrors.** They waited behind the checks of 40 shards a peer that differed from some partner's.

**Departures.** The mirrors' stage began 57 s after the last quorum, while half of the bridges were still at their last copies.

## With one offer, and a lane for mirrors

**Question.** Do the load and the mirrors recover, with one offer at a time, less repair in a load, and mirrors that do not wait behind checks?

**The load is back where it was, and mirrors are still few.** [The run](../experiments/scale/results/tenth-one-offer) was `72d88f23` with later versions of the changes to repair and the share.
It loaded in 516 s. A peer had one mirror in the traffic, and five more were due. Every block ended with five honest copies or more.

**One machine's clients collapsed again,** and refused 670 of 701 requests. That is 1.03% of all, and no other machine refused any outside the partition.
At rest its peers had filled its core with half the usual packets. Its clients had a tenth of the core, and made 230 reads a second, where 23 is usual.
Without that machine, and without the partition and the 10 s before it, p50 / p99 were 224 / 824 ms. So the targets were missed in any case.

**A wrong guess.** Repair sent three times the bytes that its pulls seemed to bring, and listings were blamed. The counter was at fault: [the disks had those bytes](cost-of-a-sync.md).

**Departures.** The mirrors' stage began 54 s after the last quorum, while half of the bridges were still at their last copies.

## With clients that get over a stall

**Question.** Does a tenth keep every promise once a starved client sends little, and the share halves on every half-busy core?

**Yes, in one run, in which the slowest machine was replaced.** [The run](../experiments/scale/results/tenth-replaced) was `9a8a81b7` with the changes to repair and the share that landed soon after. It lacked four later fixes to rescues, reports and pings.
Of 61,357 requests none was answered wrongly, and none for a stored transaction was refused outside the partition. No final trace was refused, and every block ended with five honest copies or more.

**It misses all three targets of speed.**

| run | load, s (450): half; 90%; last | p50 / p99 outside the partition, ms (180 / 620) | refused there | fewest copies; mean; mirrors | watched blocks still under eight | idle in calm traffic; after the partition, % |
| --- | --- | --- | --- | --- | --- | --- |
| the diagnosis | 368; 447; 499 | 720 / refused | 20.6% | 3; 8.4; 0.0 | 62 of 88 | 15; 0 |
| one bound | 407; 504; 623 | 246 / 4,787 | 0.91% | 4; 8.8; 0.0 | 30 of 59 | 32; 17 |
| one offer | 371; 436; 516 | 228 / refused | 1.03% | 5; 9.2; 0.1 | 12 of 36 | 35; 18 |
| this one | 361; 411; 522 | 217 / 720 | 0 | 5; 9.3; 0.1 | 15 of 40 | 41; 29 |

**Departures.**

- **One machine was replaced before the load, which flatters the result.** It had not built its blocks after 265 s, when a time limit ended its process, nor 220 s after a second start. Its idle peers filled its core.
  Such machines broke the promise in the two runs before. Two other slow ones stayed, whose peers saw answers 480 and 690 ms late against a usual 60, and their clients were never refused. So the clients' fix has some support, and no proof.
- The other machines idled for seven minutes meanwhile.
- The mirrors' stage began 68 s after the last quorum, while half of the bridges were still at their last copies.

The four runs took 200 core-hours. No larger size was run, since no time was left after the first tenth that kept its promises.
