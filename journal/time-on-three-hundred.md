# Where the time went on 300 machines

**This was measured at three tenths of the full size:** 6,000 peers and 600,000 blocks on 300 one-core machines, each with the full test's weight. [The newest table](where-the-time-goes.md) is of a larger run.
It is [one run](../experiments/scale/results/300), which broke one promise: its slowest machine refused nearly all of its own requests. [three-hundred](three-hundred.md) has its build, and the runs before and after it.
`lab merge` prints this table for every run, and `machines.json` has more under `phases`.

## The table

Times run from the phase's start, until that share of the machines had finished. The percentages are of all cores, up to the 90%.

| phase | limit, s | half | 90% | last | peers, % | bridge and clients | kernel and tunnels | taken by the host | disk | idle | Mbit/s sent | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| build | 12 | 32 | 43 | 148 | 8 | 68 | 13 | 6 | 0 | 5 | 1 | two machines, three and four times slower than the rest |
| join | | 140 | 171 | 263 | 24 | 8 | 21 | 11 | 0 | 37 | 3 | the slowest machine, which started its peers last |
| **load, until stored** | **200** | **437** | **513** | **624** | 45 | 7 | 30 | 16 | 0 | 2 | 59 | more work: the last three slices have 16 to 26 peers, each due up to 1.5 to 2.6 times the usual shards. The last one's machine also ran a slow one's slice |
| load, until the bridge ends | | 712 | 811 | 1,059 | 43 | 5 | 28 | 14 | 0 | 11 | 47 | waiting for hosts to take the last copies |
| mirrors | | never | never | never | 41 | 0 | 22 | 11 | 0 | 25 | 18 | **it did not finish** in its 240 s, on 265 machines. A peer had 4.1 mirrors, and 4.6 were due |
| traffic | 330, its length | 333 | 337 | 348 | 39 | 3 | 21 | 10 | 0 | 28 | 13 | the two slow machines' last requests |
| repair after the deaths | 26 | 130 | 305 | 317 | 44 | 2 | 20 | 8 | 0 | 25 | 15 | **it did not finish:** 24 of 55 watched blocks stayed under eight copies. It waits for the share. The times are the last copies of the machines that made any |
| sweep | | 52 | 65 | 107 | 6 | 51 | 23 | 8 | 8 | 4 | 5 | slow machines |

The last block was stored 925 s after the machines began to build. In the load, some task waited for the core 98% of the time, for the disk 6%, and for memory 0.2%.
Sending has no wait of its own here: it costs the core, mostly as "kernel and tunnels" and "taken by the host".

| one trace, mean ms | in all | locator | holders | first byte | transfer | verify | peers called |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before the faults, typical | 215 | 71 | 81 | 23 | 33 | 5 | 10 |
| the slowest 1%, from 652 ms | 883 | 247 | 234 | 146 | 164 | 66 | 16 |
| 30 to 80 s after the deaths, typical | 220 | 73 | 84 | 25 | 31 | 5 | 10 |
| the slowest 1%, from 680 ms | 859 | 209 | 263 | 171 | 141 | 61 | 16 |
| 30 to 90 s after the partition, typical | 248 | 83 | 89 | 32 | 35 | 7 | 13 |
| the slowest 1%, from 844 ms | 1,181 | 211 | 278 | 270 | 311 | 77 | 25 |

These rows leave out the machine that refused. [performance.md](../docs/performance.md) has a trace's floor.

## Beside the tenths

| run | signatures a second, as a core's speed | load, s: half; 90%; last | Mbit/s in it | p50 / p99 outside the partition, ms | idle in the traffic, % |
| --- | --- | --- | --- | --- | --- |
| 300 machines | 32,000 | 437; 513; 624 | 59 | 230 / 812 | 28 |
| [an earlier tenth](../experiments/scale/results/tenth-replaced), on like machines | 33,000 | 361; 411; 522 | 67 | 217 / 720 | 32 |
| [the newest tenth](../experiments/scale/results/tenth-fast), on faster ones, with none slow | 45,000 | 305; 354; 381 | 83 | 186 / 520 | 53 |

So on like machines, three times the size takes a fifth longer to load. Why was not traced.

## How it was counted

Every machine reads `/proc/stat`, `/proc/pressure` and `/proc/net/dev` at intervals, and its processes' own times. It also times a few signatures, as its speed.
That misses most slow machines, whose peers spend several times the usual on each packet.

- **The load's limit** is processor time on one machine, since neither disk nor line is near full. The product's floor is [66 s](load-roofline.md#the-roofline), on a faster core. A machine must also receive and send 3.05 GB.
  In an earlier control without repair, the tunnels and the host took 46% of a core for 84 Mbit/s, which makes 133 s for those bytes. On machines with real network cards most of that would go.
- **The build's** is the same roofline's 12 s. It leaves out the drawing of other blocks' hashes for the requests.
- **Repair's** is a tenth of the terabyte, copied to 270 machines at the load's limit.

So the typical slice took 2.2 times the limit, and the last 3.1 times.

## What stands in the way

1. **One machine in 300 cannot carry its 20 peers.** Its core is full at a quarter of the usual packets, and its own clients get 8% of it. It alone refuses 0.34% of all requests, where 0.1% is allowed.
2. **Packets.** Tunnels and the host take 46% of the load, at 6,600 packets a second. They take 31% in the traffic too, for 1,900.
3. **The load's tail** is 111 s. Its end belongs to sparse regions. The slices that slow machines gave away had all ended by 550 s.
4. **Mirrors and repair wait for their share** on cores that are 70% full. So a block has 0.2 mirrors and 9.3 copies, a typical trace goes to far holders, and repair takes minutes while a quarter of each core idles.
5. **Slow machines set the p99.** Requests whose own machine kept time had 216 / 630 ms. The other 19% had a p50 of 307, and 1.7% of them were refused.
