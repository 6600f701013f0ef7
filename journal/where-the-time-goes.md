# Where the time goes

**This was measured at a tenth of the full size:** 2,000 peers and 200,000 blocks on 100 one-core machines, each with the full test's weight. No larger size was run, because the tenth did not pass.
It is [one run](../experiments/scale/results/tenth-bounded) of `75c0e6d0`. [tenths-of-today](tenths-of-today.md) has the others. `lab merge` prints this table for every run, and `machines.json` has more under `phases`.

## The table

Times run from the phase's start, until that share of the machines had finished. The percentages are of all cores, up to the 90%.

| phase | limit, s | half | 90% | last | peers, % | bridge and clients | kernel and tunnels | taken by the host | disk | idle | Mbit/s sent | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| join | | 63 | 80 | 109 | 27 | 26 | 28 | 19 | 0 | 0 | 2 | busy at the usual speed, with the build beside it |
| join and build | 12 | 103 | 128 | 152 | 24 | 24 | 26 | 15 | 0 | 12 | 2 | the same |
| **load, until stored** | **200** | **385** | **446** | **511** | 44 | 7 | 31 | 16 | 0 | 2 | 65 | not slower machines: the same slices lag in every run. Two of the last five idled a third of the tail |
| load, until the bridge ends | | 501 | 558 | 616 | 42 | 6 | 30 | 14 | 0 | 8 | 58 | a bridge goes on for up to two minutes with the last copies |
| mirrors | | 201 | never | never | 40 | 0 | 24 | 6 | 0 | 30 | 13 | 27 of 96 had not ended at 240 s. They idled a third of the time |
| traffic | 330, its length | 344 | 346 | 347 | 41 | 5 | 29 | 14 | 0 | 10 | 16 | requests that waited for their refusal |
| repair after the deaths | 26 | 102 | 292 | 303 | 44 | 5 | 31 | 18 | 0 | 2 | 18 | **it did not finish:** 64 of 79 short blocks stayed short. The times are the last copies of the 26 machines that made any |
| sweep | | 42 | 50 | 63 | 7 | 52 | 25 | 7 | 6 | 3 | 5 | a slower machine, at 0.6 of the usual pace |

In the load, some task waited for the core 97% of the time, for the disk 6%, and for memory 0.1%. Sending has no wait of its own here: it costs the core, mostly as "kernel and tunnels" and "taken by the host".
Over half of the load's idle time, and nearly all of the build's, came after a machine had finished.

| one trace, mean ms | in all | locator | holders | first byte | transfer | verify | peers called |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before the faults, typical | 225 | 75 | 84 | 25 | 33 | 6 | 9 |
| the slowest 1%, from 618 ms | 729 | 146 | 235 | 167 | 137 | 38 | 14 |
| after the deaths, typical | 380 | 118 | 122 | 67 | 55 | 12 | 14 |
| the slowest 1%, from 2,118 ms | 4,952 | 743 | 991 | 798 | 2,372 | 42 | 84 |
| after the partition, typical: refused | 10,100 | 2,415 | 3,063 | 3,285 | 1,309 | 3 | 135 |

[performance.md](../docs/performance.md) has a trace's floor.

## How it was counted

Every machine reads `/proc/stat`, `/proc/pressure` and `/proc/net/dev` at intervals, here of 10 s, and its processes' own times. It also times a few signatures, as its speed. The machines' mean speeds lay within 12% of the median.

- **The load's limit** is processor time on one machine, since neither disk nor line is near full. The product's floor is [66 s](load-roofline.md#the-roofline), on a faster core. A machine must also receive and send 3.05 GB.
  In the control without repair, the tunnels and the host took 46% of a core for 84 Mbit/s, which makes 133 s for those bytes. On machines with real network cards most of that would go.
- **The build's** is the same roofline's 12 s. It leaves out the joining, and the drawing of other blocks' hashes for the requests.
- **Repair's** is a tenth of the 350 GB, copied to 90 machines at the load's limit.

So the typical slice took 1.9 times the limit, and the last 2.6 times.

## What stands in the way

1. **Overload feeds itself.** After the partition the cores never came free, [even without clients](tenths-of-today.md#the-collapse-after-the-faults). Until that is mended, nothing larger is worth running.
2. **Upkeep in a load.** The same 20 peers took 227 s of processor time until the bridges had ended. In the control they took 137 s for 99.5% of the bundles. The median slice ended 63 s later, on other machines.
3. **Packets.** Tunnels and the host take 47% of the load, at 7,200 packets a second. They take 29% at rest too, for 2,100.
4. **The tail** is 65 s, and belongs to certain slices, not to slow machines. [first-copies-first](first-copies-first.md) has its cause.
