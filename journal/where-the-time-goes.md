# Where the time goes

**This was measured at a tenth of the full size:** 2,000 peers and 200,000 blocks on 100 one-core machines, each with the full test's weight. No larger size has run with this design.
It is [one run](../experiments/scale/results/tenth), which kept every promise. [the-tenth-measured](the-tenth-measured.md) has its build, its departures and the runs before it. `lab merge` prints this table for every run, and `machines.json` has more under `phases`.

## The table

Times run from the phase's start, until that share of the machines had finished. The percentages are of all cores, up to the 90%.

| phase | limit, s | half | 90% | last | peers, % | bridge and clients | kernel and tunnels | taken by the host | disk | idle | Mbit/s sent | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| join | | 80 | 135 | 642 | 27 | 23 | 22 | 15 | 0 | 13 | 2 | one very slow machine, which was replaced. The longest of the others took 164 s |
| join and build | 12 | 115 | 146 | 682 | 26 | 22 | 22 | 14 | 0 | 17 | 2 | the same |
| **load, until stored** | **200** | **361** | **411** | **522** | 46 | 7 | 28 | 15 | 0 | 4 | 67 | slices that have few peers and lag in every run, waiting for slow hosts. Their bridges had read nearly all by 300 s |
| load, until the bridge ends | | 593 | 678 | 767 | 43 | 5 | 26 | 14 | 0 | 12 | 54 | waiting for hosts to take the last copies |
| mirrors | | never | never | never | 38 | 0 | 20 | 12 | 0 | 29 | 21 | **it did not finish** in its 240 s. The share was near its least, and a peer had filled 0.7 of 6 |
| traffic | 330, its length | 333 | 335 | 342 | 36 | 3 | 18 | 11 | 0 | 32 | 15 | waiting for the last answers |
| repair after the deaths | 26 | 228 | 305 | 318 | 39 | 2 | 18 | 8 | 0 | 32 | 17 | **it did not finish:** 15 of 40 watched blocks stayed under eight copies. It waits for the share. The times are the last copies of the 35 machines that made any |
| sweep | | 48 | 64 | 93 | 4 | 53 | 20 | 7 | 7 | 9 | 6 | slow machines |

In the load, some task waited for the core 95% of the time, for the disk 6%, and for memory 0.1%. Sending has no wait of its own here: it costs the core, mostly as "kernel and tunnels" and "taken by the host".

| one trace, mean ms | in all | locator | holders | first byte | transfer | verify | peers called |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before the faults, typical | 202 | 64 | 79 | 22 | 31 | 5 | 9 |
| the slowest 1%, from 645 ms | 869 | 231 | 207 | 111 | 143 | 138 | 13 |
| 30 to 80 s after the deaths, typical | 217 | 70 | 83 | 26 | 31 | 6 | 10 |
| the slowest 1%, from 713 ms | 911 | 195 | 281 | 141 | 138 | 101 | 15 |
| 30 to 90 s after the partition, typical | 214 | 69 | 80 | 28 | 31 | 5 | 12 |
| the slowest 1%, from 720 ms | 1,127 | 319 | 259 | 181 | 165 | 132 | 17 |

[performance.md](../docs/performance.md) has a trace's floor.

## How it was counted

Every machine reads `/proc/stat`, `/proc/pressure` and `/proc/net/dev` at intervals, here of 10 s, and its processes' own times. It also times a few signatures, as its speed.
That misses most slow machines, whose peers spend several times the usual on each packet.

- **The load's limit** is processor time on one machine, since neither disk nor line is near full. The product's floor is [66 s](load-roofline.md#the-roofline), on a faster core. A machine must also receive and send 3.05 GB.
  In an earlier control without repair, the tunnels and the host took 46% of a core for 84 Mbit/s, which makes 133 s for those bytes. On machines with real network cards most of that would go.
- **The build's** is the same roofline's 12 s. It leaves out the joining, and the drawing of other blocks' hashes for the requests.
- **Repair's** is a tenth of the 350 GB, copied to 90 machines at the load's limit.

So the typical slice took 1.8 times the limit, and the last 2.6 times.

## What stands in the way

1. **Packets.** Tunnels and the host take 43% of the load, at 7,300 packets a second. They take 29% in the traffic too, for 1,900.
2. **The load's tail** is 111 s. It belongs to slices with few peers and to slow hosts. In one run of four it was a bridge's own slow machine.
3. **The share stays near its least** on cores that are 60 to 70% full. So a block has 0.1 mirrors and 9.3 copies, a typical trace goes to far holders, and repair takes minutes while a third of each core idles.
4. **Slow machines set the p99.** Requests whose own machine kept time had 207 / 567 ms. The other 13% had 309 / 1,165.
