# The tenth, after repair's new rule

## With partner bridges

**Questions.** [The last tenth stalled](the-stalled-tenth.md) while repair filled every core. Repair has a new rule since, regions are 16 hosts wide, identities are anchored, and epochs are items.
None of that has met separate machines.

1. Does the load end under repair's new rule, on machines with one core?
2. Where does its time go?
3. What is in the slowest 1% of traces?

One machine cannot say. A tenth takes 100 cores and 350 GB of disk, and the earlier rules failed only where tunnels and a host took a third of each core.

**The load did not end.** [The run](../experiments/scale/results/tenth-partners), once, at `f018109a`, was stopped after 550 s with 0.7% of the blocks stored, and 87% of the receipts in. No traffic ran. It took 22 core-hours.

Cores were idle for 0.5% of the time. Peers had 46%, the bridge 11%, the kernel and the tunnels 27%, and the host took 15%. A machine sent 44 Mbit/s, three fifths of it from peers.
Repair copied 25 to 44 items a second to each peer, from 20 s into the load on. The loads that ended had 2.

| of the peers' processor time, in profiles of 40 | % |
| --- | --- |
| the load: fetching and replaying, storing, and answering the bridge | 21 |
| repair's plans | 11 |
| repair's pulls and writes | 11 |
| serving those pulls and listings | 7 |
| audits, both ends | 6 |
| polls and summaries | 2 |
| membership | 4 |
| the collector, the transport and the scheduler, for all of the above | 38 |

**Wrong guesses.** First, that the share had failed to fall. Then, that its least of 16 KiB/s was too much, since that is 30 locators a second. The causes turned out to be work that the share did not cover: see below.
Traffic between peers was also taken for a sign of repair. It is none, since peers relay the load.
Two machines' profiles were gathered, of three that wrote them.

## With slices

**Questions.** Does a tenth load within 450 s once no bridge waits for another? Does it then keep every promise, with a p50 / p99 of at most 180 / 620 ms outside the partition?
The feeds between machines have never run on separate ones.

**No, and no.** Each row is one run. The first three had the same machines, of which two were very slow.

| run | what changed | bundles stored at 175 s | the load | Mbit/s a machine | repair, items a second a peer |
| --- | --- | --- | --- | --- | --- |
| [slices](../experiments/scale/results/tenth-slices), `c873e10f` | slices replace partners | under 1% | stopped at 250 s, with 1.6% | 43 | 20 |
| [fewer nudges](../experiments/scale/results/tenth-fewer-nudges), a branch | spare-time nudges wait for the bridge, and a liar's first failed audit is no loss | 2% | stopped at 175 s | 52 | 18 |
| [no repair](../experiments/scale/results/tenth-no-repair), a control | the same build, but repair makes no plans | 36% | half of the slices at 322 s; stopped at 350 s, with 99.5% | 84 | 0 |
| [bounded](../experiments/scale/results/tenth-bounded), `75c0e6d0` | in a backfill on full cores, losses' work draws on the share. The bridge has its usual priority, and the feed leaves out known code | 23% | **511 s** | 65 | 0 |

- **Slices alone cured nothing.** The control shows that repair was the whole stall: without it the same build and machines went 17 times as far.
- **A fix that worked on one machine did nothing here.** Its rig, 48 peers on one core, had gone from 1 block to 463. On many machines, slow peers also pass for dead. In a backfill no five holders have the same items, so each such loss owed a sync with every holder, outside the share. That was read from the code, and not counted on the machines.
- **Slow machines were not the tail.** In the control, two machines' slices had 1% and 9% at 178 s, and 100% at 350. In the last run, a slice's end had no correlation with its machine's speed (0.00).
- **The same slices lag on other machines.** Their progress at 175 s correlates by 0.80 between the last two runs, so the cause lies in the key space. The weight of a slice's fifth-lightest peer explains little (0.29). Liars' positions were not tested.

### The collapse after the faults

The bounded run gave no wrong answer and lost no block, but **broke three promises.** It refused 19.7% of requests outside the partition, and 68 of the 360 final traces. Two invalid responses went undetected, both in requests that ended at their deadline. Nothing of them was used.
One block ended with 3 honest copies, and 64 of the 79 watched blocks that fell under eight stayed there.

| seconds into the traffic | 60 to 120 | 120 to 200, after the deaths | 245 to 330, after the partition | 330 to 430, with no clients |
| --- | --- | --- | --- | --- |
| warm p50 / p99, ms | 225 / 618 | 380 / 2,118 | 70% refused | |
| peers that the median request called | 9 | 14 | 135 | |
| cores idle, % | 23 | 13, then 3 | 0 | 0 |
| peers' part of a core; the clients' | 41; 2 | 47; 3 | 35; 11 | 50; 0 |
| packets a second from a machine | 2,300 | 3,300 | 2,700 | 3,100 |
| repair, items a second a peer | 9 | 10 | 1 | 3 |

- **Peers alone kept the cores full,** for 100 s after the last request, while they copied almost nothing. That fits the load's stall again: late pings pass for deaths, and losses' work has no bound outside a backfill.
- **Clients make it worse.** A request that gets no answer calls ever more peers until its 10 s are over.
- **There was no slack.** With no client and no fault, spare-time copies and upkeep left the cores 30% idle.
- **A block had 0.0 mirrors,** where the earlier tenths had 0.7. The p50 before any fault was 225 ms, against their 141 to 178 for the whole run. Why none were made was not traced.

**Departures.** In the control, one machine's bridge started 53 s late. Three machines wrote profiles in every run. The faults came within a second of their times.

## The rehearsal

`experiments/scale/strained` puts 16 machines on 8 cores, two of them four times slower, and kills one in the load. It replaces `uneven`.
With 400 blocks each, `a7c9ab9f` had stored 4 of 6,400 after 500 s. That was one run, beside other work that filled the same disk, so it does not show that the release stalls for the real runs' reason.
That release also has no late first packets in a load. Its heaviest peer had 1.8 times the median's bytes, short of the twice that was wanted.

With only three or ten hosts, a few peers can stay unknown for over two minutes. They have probably used up the strangers that test their ports, and rest.

## One more

**Question.** Does the bound on losses' work prevent the collapse, if it holds on any full core, and not only in a backfill?

**No, but the network then recovers.** [The run](../experiments/scale/results/tenth-overdraft) was `b0277d93` with one line changed, so that `overrun` does not ask whether the peer is filling. That line was not kept.
It ran once, on machines that were 28% faster by their signatures, so the gain may be theirs.

| | bounded in a load | bounded on any full core |
| --- | --- | --- |
| half of the slices are stored; 90%; all | 385; 446; 511 s | 398; 531; 560 s |
| refused outside the partition | 19.7% | 10.4% |
| refused at 250 s; at 320 s | 69%; 69% | 58%; 5% |
| final traces refused, of 360 | 68 | 0 |
| warm p50 before the faults | 225 ms | about 250 ms |
| fewest honest copies; watched blocks still short | 3; 64 of 79 | **2;** 77 of 96 |
| the largest peer; the process with a bridge | 76; 442 MB | 101; 509 MB |

- **The bound buys answers with copies.** That is why it was not kept.
- **1% of requests were refused before any fault.** Machine 83 had no idle time then, and refused 407 of its 680 in all. Why it was stuck was not traced.
- **Backups did not shorten the tail.** This build had [them](the-feed-for-slices.md#backups-for-a-slice-that-lags). They ended six slices, of which one was on a slow machine, and the 90% came 85 s later.

One machine was not ready when the bridges started, and began 15 s late. The mirrors' stage began while a few bridges were still at their last copies.
All six runs together took 163 core-hours. [the-collapse](the-collapse.md) goes on from here, on one machine.
