# Where the time goes

**This was measured at half of the full size,** since no more machines could be had: 10,000 peers and a million blocks on 500 one-core machines, each with the full test's weight.
It is [one run](../experiments/scale/results/half) of `1f05e1b9`. Nothing was wrong or lost, but it refused 0.70% of its requests, which breaks a promise.
[full-size](full-size.md) has its rules and its bugs, and [time-on-three-hundred](time-on-three-hundred.md) the table before this one. [The last section](#a-tenth-before-and-after) has the newest code, on 100 machines.

**The last block was stored 1,197 s after the machines began, against a limit of 212 s.** Of that, the load took 919 s, against 200. A core made 30,600 signatures a second at the median, 26,700 to 34,300 for four in five, and 18,000 at the least.

## The table

Times run from the phase's start, until that share of the machines had finished. The percentages are of all cores, up to the 90%.

| phase | limit, s | half | 90% | last | peers, % | bridge and clients | kernel and tunnels | taken by the host | disk | idle | Mbit/s sent | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| build | 12 | 36 | 52 | 105 | 9 | 63 | 14 | 8 | 0 | 5 | 1 | slower machines, which took two to three times as long |
| join | 1 | 147 | 162 | 192 | 30 | 10 | 26 | 15 | 0 | 20 | 5 | late starters, and some that waited, half idle |
| **load, until stored** | **200** | **513** | **622** | **919** | 42 | 7 | 32 | 17 | 0 | 2 | 52 | more work for their peers, and waiting for slow hosts: see [the tail](#the-loads-tail) |
| load, until the bridge ends | | 828 | 973 | 1,204 | 40 | 5 | 30 | 14 | 0 | 11 | 43 | late slices, and slow machines |
| mirrors | 30 | never | never | never | 38 | 1 | 24 | 7 | 0 | 29 | 17 | **it did not finish** in its 240 s: 42 machines did. A peer had 2.0 mirrors, and 2.0 more were due |
| traffic | 330, its length | 333 | 338 | 354 | 36 | 3 | 23 | 8 | 0 | 30 | 15 | full cores' last requests |
| repair after the deaths | 26 | 146 | 259 | 308 | 39 | 2 | 22 | 7 | 0 | 30 | 17 | **it did not finish:** 26 of 54 watched blocks stayed under eight copies. The times are the last copies of the 42 machines that made any |
| sweep | | 52 | 66 | 125 | 6 | 52 | 25 | 6 | 8 | 4 | 4 | slower machines, two of which lost over a third to their host |

The bridges started 64 s after the last machine was ready, because they are started by hand.
**In the load, machines compute.** Some task waited for the core 97% of the time, for the disk 5%, and for memory 0.3%.
Sending has no wait of its own here: it costs the core. Afterwards 30% is idle while mirrors and repair are unfinished, so those wait for their share and not for the machine.

| one trace, mean ms | in all | locator | holders | first byte | transfer | verify | peers called |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before the faults, typical | 211 | 68 | 78 | 24 | 36 | 4 | 10 |
| the slowest 1%, from 765 ms | 1,714 | 518 | 411 | 275 | 224 | 239 | 17 |
| 30 to 80 s after the deaths, typical | 223 | 73 | 84 | 26 | 33 | 5 | 11 |
| the slowest 1%, from 696 ms | 930 | 218 | 263 | 171 | 151 | 108 | 18 |
| 20 to 80 s after the partition, typical | 286 | 91 | 93 | 46 | 44 | 9 | 16 |
| the slowest 1%, from 969 ms | 1,264 | 262 | 341 | 279 | 254 | 108 | 35 |

These rows leave out the five machines that refused most. **With them, p50 / p99 outside the partition is 237 / 1,320 ms,** against a floor of 91 / 154. Without them it is about 237 / 865.
Requests whose own machine kept time had 218 / 668. The other 23% had a p50 of 334, and 2% of them were refused.

## What the peers compute

These are CPU profiles of all peers on four machines, divided by `experiments/scale/where`. [`profiles.txt`](../experiments/scale/results/half/profiles.txt) has the functions, and the bridge's.

| % of the peers' time | load, until the mirrors | mirrors | traffic, with its faults |
| --- | --- | --- | --- |
| packets, with the lab's emulation of the network | 18 | 18 | 20 |
| checks of items, mostly replays | **19** | 9 | 7 |
| collector | 14 | 15 | 15 |
| taking and storing offers | 12 | | |
| repair's copies, listings, polls and audits | 8 | **19** | 13 |
| repair's plans | 6 | 11 | 13 |
| copying tables of peers | 8 | 8 | 7 |
| pings, and serving tables | 5 | 5 | 5 |
| calls, and Go's scheduler | 7 | 11 | 12 |
| the store's upkeep | 3 | 3 | 4 |
| serving reads | 0.4 | 0.5 | **2** |

Peers took 30% of a core in the calm first 120 s of traffic, and each sent 370 kbit/s that served no client. From the deaths to the traffic's end they took 38%, and each repaired 7.7 items a second.

Of the load's 32% for kernel and tunnels, the tunnels' process has 14, by every machine's counters. Five samples of `perf` on single machines give the rest, as parts of what the host left:
7 to 9% for the kernel's workers, and 4 to 6% for the virtual machine's sampling of its own memory. A machine sent 5,900 packets a second, and switched tasks 11,600 times, which it also does in calm traffic.

## The load's tail

The tail was 297 s, against 111 on 300 machines. All but four slices were stored by 756 s. Every bridge that kept its slice had read all of it by 313 s, so the tail waits for peers.

| slices | stored after, s | items that the busiest peer signed for | peers that share the work |
| --- | --- | --- | --- |
| the first tenth | 397 | 49,000 | 26 |
| the middle tenth | 511 | 61,000 | 20 |
| the last 3% | 763 | 89,000 | 17 |

- **More work** explains most: a slice's time goes with its busiest peer's items (correlation 0.6), and less with its hosts' pace (-0.3). In three of the last five, about ten peers shared the work.
- **The very last seems to have waited for two slow hosts.** Slice 79 had 22% at 530 s. Two of its hosts ran at half the usual pace, and each signed for 30,000 items in its last two minutes, when the others had little left to do.
- **Bridges offer blocks again** when too few signers answer a ping. 462 of the 500 logged that, and the last slices twice as often as the middle ones. Its cost was not measured.
- 26 slow machines gave their slices away. Those were all stored by 750 s.

## Beside smaller runs

| machines | signatures a second | load, s: half; 90%; last | Mbit/s in it | p50 / p99 outside the partition, ms | refused, % |
| --- | --- | --- | --- | --- | --- |
| 500 | 31,700 | 513; 622; 919 | 52 | 237 / 1,320 | 0.70 |
| [300](../experiments/scale/results/300) | 32,000 | 437; 513; 624 | 59 | 230 / 812 | 0.38 |
| [100](../experiments/scale/results/tenth-replaced), without its slowest | 33,000 | 361; 411; 522 | 67 | 217 / 720 | 0 |

These are single runs of three builds. Each 200 machines more added 76 s to the typical slice. If that goes on, the full size needs 700 s for it, and misses its 1,200 s in all.
Two costs were seen to depend on the size, and they explain only a part: tables of peers, at 5% of a core, and the kernel's search of the tunnels' sockets, at 2 to 4%.

## How it was counted

Every machine reads `/proc/stat`, `/proc/pressure` and `/proc/net` at intervals, and its processes' own times. It also times a few signatures, as its speed. That misses the slow machines: those that refused signed at the usual rate.

- **The load's limit** is processor time on one machine, since neither disk nor line is near full. The product's floor is [66 s](load-roofline.md#the-roofline), on a faster core. A machine must also receive and send 3.05 GB.
  In an earlier control without repair, the tunnels and the host took 46% of a core for 84 Mbit/s, which makes 133 s for those bytes. On machines with real network cards most of that would go.
- **The build's** is the same roofline's 12 s. It leaves out the drawing of other blocks' hashes for the requests.
- **The join's** is a few round trips, and one table of 180 KB for each peer. A machine sent 27 times that.
- **The mirrors'** is four shards of 5.7 MB for each peer, and **repair's** a tenth of the data, both at the load's limit.

So the typical slice took 2.6 times the limit, and the last 4.6 times.

## What stands in the way, largest first

1. **Packets: up to 57% of the load's cores.** The kernel, the tunnels and the host take 49%, not all of it for packets, and the peers' own handling 8%. In the traffic it is still 38%.
2. **The load's tail: 297 s,** a third of the load. Identities fall at random, so some peers are due twice the usual work, and a full host gives each peer the same time.
3. **Work that stores nothing.** In the load, checking and storing offers is under a third of the peers' time. The collector has 14%, repair 14%, and tables and pings 13%. In the traffic, serving reads is 2%, before its packets.
4. **Tables of peers.** Each of 40 peers that were examined still copied its whole table in the load and in the traffic, long after the join. That is four fifths of the copying, and tables are a sixth of all that a peer has allocated, its join included.
   Stale hints are the likely trigger, which was not traced. The join's 147 s is the same copying.
5. **Mirrors and repair wait for their share.** A block has 0.14 mirrors, so a typical trace goes to far holders. After the partition, 154 of 450 cores were full, against 36 of 500 before the faults, and the typical trace stayed a third slower to the end.
6. **A full core refuses its own new clients.** [Five machines](bugs/full-cores-refuse-new-clients.md) made four fifths of the refusals.

## A tenth, before and after

These are two [hard tenths](cheaper-tenths.md), of `7ad26e85` before the work on the costs above, and of `f8e429c6` after it. In the load their cores made 34,258 and 34,875 signatures a second. The limits are those above. The new code has not run on more machines.

**The load fell from 455 s to 320, which is 1.6 times the limit.** A usual tenth of the same build took 360 s.

| phase | limit, s | | half | 90% | last | peers, % | bridge and clients | kernel and tunnels | taken by the host | disk | idle | Mbit/s sent | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| build | 12 | before | 27 | 38 | 46 | 10 | 65 | 12 | 5 | 0 | 8 | 1 | slower machines |
|  |  | after | 24 | 35 | 49 | 8 | 64 | 9 | 3 | 0 | 17 | 1 | slower machines |
| join | 1 | before | 63 | 71 | 90 | 27 | 17 | 23 | 9 | 0 | 24 | 3 | waited |
|  |  | after | 54 | 57 | 62 | 16 | 20 | 13 | 2 | 0 | 50 | 2 | waited for the last to build |
| load, until stored | 200 | before | 334 | 395 | 455 | 46 | 7 | 28 | 14 | 0 | 5 | 72 | full cores: two slices had been given away, and one machine was slow |
|  |  | after | 251 | 284 | 320 | 43 | 8 | 30 | 13 | 0 | 5 | 98 | four had busy cores, and one waited for its peers |
| load, until the bridge ends |  | before | 548 | 627 | 808 | 44 | 5 | 26 | 11 | 0 | 13 | 58 | waited for peers |
|  |  | after | 401 | 512 | 603 | 39 | 5 | 28 | 10 | 0 | 19 | 72 | waited for peers |
| mirrors | 30 | before | never | never | never | 42 | 1 | 21 | 6 | 1 | 30 | 29 | unfinished in its 240 s |
|  |  | after | never | never | never | 36 | 0 | 23 | 4 | 0 | 35 | 37 | unfinished in its 240 s |
| traffic | 780, its length | before | 783 | 786 | 797 | 42 | 3 | 21 | 7 | 0 | 27 | 22 | their last requests |
|  |  | after | 783 | 785 | 793 | 39 | 3 | 22 | 5 | 0 | 31 | 29 | their last requests |
| repair, from the first deaths | 26 a wave | before | 363 | 559 | 610 | 48 | 2 | 22 | 8 | 0 | 20 | 24 | 21 watched blocks stayed short |
|  |  | after | 311 | 426 | 462 | 44 | 2 | 23 | 6 | 0 | 24 | 34 | waited, with idle cores; none stayed short |
| sweep |  | before | 53 | 64 | 90 | 5 | 57 | 18 | 3 | 9 | 8 | 4 | full cores |
|  |  | after | 56 | 66 | 77 | 4 | 58 | 15 | 2 | 9 | 11 | 4 | full cores |

Machines still compute in the load: some task waited for the core 94% of the time, and for the disk 7%. Up to the 90%, a machine sent 2.95 million packets and 3.5 GB, against 3.08 million and 3.6 GB.

| one trace, mean ms | | in all | locator | holders | first byte | transfer | verify | peers called |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm, typical | before | 194 | 63 | 72 | 21 | 32 | 4 | 8 |
| calm, typical | after | 180 | 60 | 70 | 19 | 28 | 3 | 7 |
| calm, the slowest 1% | before | 630 | 149 | 189 | 120 | 130 | 39 | 11 |
| calm, the slowest 1% | after | 537 | 120 | 168 | 76 | 149 | 18 | 10 |
| the third wave, typical | before | 255 | 89 | 87 | 32 | 38 | 6 | 14 |
| the third wave, typical | after | 221 | 75 | 75 | 31 | 33 | 5 | 13 |
| the third wave, the slowest 1% | before | 1,070 | 263 | 299 | 227 | 183 | 82 | 23 |
| the third wave, the slowest 1% | after | 777 | 166 | 241 | 202 | 146 | 20 | 23 |

These are the CPU-seconds of three machines' peers. The load's profiles last until the mirrors begin. In the traffic, the new code repaired a third more.

| | load, before | after | traffic, before | after |
| --- | --- | --- | --- | --- |
| checks of items | 174 | 143 | 65 | 91 |
| packets | 118 | 85 | 136 | 170 |
| taking and storing offers | 109 | 97 | 0 | 0 |
| collector | 72 | 22 | 119 | 79 |
| repair's copies, listings, polls and audits | 30 | 16 | 122 | 184 |
| repair's plans | 21 | 12 | 92 | 76 |
| pings and serving tables | 21 | 10 | 34 | 31 |
| copying tables of peers | 20 | 3 | 26 | 6 |
| calls | 20 | 14 | 31 | 37 |
| the store's upkeep | 17 | 10 | 29 | 28 |
| Go's scheduler | 12 | 9 | 62 | 66 |
| the lab's meters | 4 | 2 | 17 | 16 |
| other | 2 | 1 | 6 | 6 |
| serving reads | 1 | 1 | 18 | 19 |
| **in all** | **622** | **426** | **756** | **809** |

What stands in the way now:

1. **Packets.** The kernel, the tunnels and the host take 43% of the load's cores, and the load sends nearly as many packets as before. Checking and storing items is now over half of the peers' part.
2. **Copying that outlasts the load.** A peer had 56,000 items when the last slice was stored, and 74,000 in the traffic's first two minutes. So the calm traffic is not calm, and peers take 27% of a core in it.
3. **Repair leaves a quarter of the core idle** after the deaths, at 42 items a second against the load's 150. The build that left a ninth idle had slower traces.
4. **The typical trace is two searches,** for the locator and for the holders: 130 of its 180 ms. A block ends with 0.11 mirrors.
