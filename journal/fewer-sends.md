# Fewer sends

**Decision.** Upkeep waits longer before it repeats an ask, and rests while its peer works. Only the thread that waits for the socket keeps tight timers.
The lab no longer cuts trains up. In a load on one machine, sends fell by 28%: **about 7 points are the product's, and the rest the lab's.** No packet changed its format.

## A send costs more than its bytes

Packets were the largest cost in [the table](where-the-time-goes.md). These are least squares over the counters of its 500 machines, in all spans of 15 s in which a core was a tenth idle.

| µs of a core | the tunnels' process | system time, theirs included | soft interrupts | task switches |
| --- | --- | --- | --- | --- |
| a call that sends, with its arrival | 36 | 50 | 14 | 6 |
| each datagram that arrives | 4 | 13 | 0 | 0.3 |

The fit leaves over half of the time unexplained, so the rows are floors. They had me count calls, and not bytes. In the load a machine made 700 such calls a second for 5,900 datagrams, and in calm traffic 600 for 1,500.

Its profiles divide the peers' time in sending so. The bridge spent a fifth of its own on repeating offers.

| % | load | traffic |
| --- | --- | --- |
| trains of long replies | 29 | 22 |
| short replies, most of them pongs | 22 | 30 |
| pings | 15 | 18 |
| other first asks | 14 | 12 |
| dones and pulls | 9 | 6 |
| repeated asks, and answers such as "working" | 9 | 11 |

## By kind

`experiments/scale/calm` ran 60 peers and 1,800 blocks on two cores, with [counters in the transport](../experiments/wakings/counters.patch). These are the sends of all processes in a second of the load, from one run each. The load took 87 s in all three.

| | before | fewer repeats; full trains whole | and liars' trains whole |
| --- | --- | --- | --- |
| trains, of 31 datagrams in the mean | 952 | 945 | 978 |
| first asks | 967 | 942 | 1,001 |
| short replies | 478 | 455 | 480 |
| dones | 540 | 538 | 557 |
| pulls | 218 | 209 | 216 |
| repeated asks | **181** | **46** | 40 |
| "working" and hellos | 112 | 38 | 39 |
| pulls after silence | 32 | 13 | 22 |
| pieces sent again | 27 | 12 | 17 |
| short replies sent again | 18 | 1 | 1 |
| all that the transport sent | 3,546 | 3,222 | 3,395 |
| **system calls that the lab made of them** | **4,720** | **4,031** | **3,386** |

The third run moved 3% more bytes in that span. Packets are full: a long reply's datagrams have 1,222 bytes of 1,232 in the mean. Headers are 6% of its bytes with IP's, and pieces sent again were under 0.1%.
So what a machine sends beyond the load's 3.05 GB is other work's, and not the transport's.

## What each change gains by itself

| change | whose | gain | cost |
| --- | --- | --- | --- |
| upkeep waits six times the mean lateness, not twice; it rests after "working"; a timer that fires late lets the socket be read first | product | 7% of sends. Simulated apart, the first takes 121 needless repeats in 1,000 calls to under 20, and the second a minute's 61 asks to about 20 | on a full core a loss is found up to 0.5 s later. A peer that dies in a long call is found up to 3 s later |
| the monitor thread's timers have 4 ms of slack, not 1 | product | 4% of the peers' processor time, in a load and after it; 30% of that thread's wakings | a call that waits for the disk holds Go's processor for up to 8 ms, not 2 |
| the emulation takes a train of 52, where it cut it at 48 | lab | 8% of sends | |
| liars' sockets pass trains on. Each piece had been a call of its own | lab | 17% of sends here, where 2 of 60 peers made most of those. By its profile, a few percent on the 500 machines | |

**Repeats.** One ask in six was repeated, where one call in 170 loses a packet. Waits for a full core are spread about exponentially, and so pass twice their mean that often.
Clients' reads keep the old timeout, and so do audits that pass for them. A light client's other calls do too.

**The monitor thread** made three quarters of the peers' task switches in a load, and took 9 to 12% of their time. [Changing the slack for a backfill](bugs/slow-read-stops-all.md) had stopped the process, and only a privileged process may slacken one other thread.
But a thread may tighten itself, and the monitor never runs a goroutine. So all threads start slack, and one that is about to wait for the socket takes 1 ms, which pacing needs. A bridge's backfill needs no setting of its own any more.

Three builds ran at once on the same two cores, with 28 peers and 1,120 blocks each, once:

| | peers' CPU-s in the load | after it | the monitor's wakings a second, in the load |
| --- | --- | --- | --- |
| without the slack | 86.9 | 37.5 | 3,370 |
| with it | 83.5 | 35.8 | 2,297 |
| and the kernel's alarm, below | 85.0 | 36.5 | 2,367 |

## On a hundred machines

These are single runs of the load, up to the 90%. The later build has that day's other changes too, and they also send less, so no row is the gain of these alone.

| | `7ad26e85` | `e9183d03`, two runs |
| --- | --- | --- |
| seconds | 395 | 291, 300 |
| a machine's datagrams, millions | 3.08 | 2.85, 2.82 |
| its calls that sent them, thousands | 388 | 209, 209 |
| task switches, millions | 4.7 | 3.2, 3.2 |
| CPU-s of the kernel, the tunnels and the host | 166 | 128, 135 |
| the same, as a part of the core | 42% | 44%, 45% |

**Calls nearly halved, and that cost fell by only a fifth.** What is left of it in a load is 45 µs for each datagram, the disk's part included. So there it now follows the data, more than the fit above had me expect, and the gain from larger datagrams below may be too low.

## Tried, and not kept

| | result |
| --- | --- |
| [the emulation holds packets on an alarm of the kernel's](../experiments/wakings/kernel-alarm.patch), since one of Go's timers wakes the monitor too, and often its own thread twice | In `experiments/wakings`, 12 to 16% fewer task switches, and 1 to 3% less time. In a load, nothing. I had taken switches for the cost, but a waking costs its cold caches however many threads it takes |
| a pull for each 104 pieces in slow start, not for each quarter of a window | 3 pulls for 450 KB in place of 4, and 330 ms in place of 327 |

I also guessed that calls which open together starve each other's first windows. None did: every reply that took a pull had over 192 pieces.

## What stands in the way

None of these was built. The gains are estimates, as parts of a core in the load on small machines.

| | gain | why not |
| --- | --- | --- |
| datagrams of 1,400 bytes | 2% | each path would have to be probed, and a reply cut anew when one narrows |
| `recvmmsg` | 0.5%. A read takes 2 µs, and the read that finds nothing less | each message needs room for a joined train of 64 KB |
| a done that rides on the next ask | under 2% | it frees the peer's memory, and the next ask comes only after the items are checked |
| no allocation for a call's stream and ciphers | 1% | the transport and the emulation make a fifth of a peer's garbage, in ten places |
| a socket outside Go's poller, which also wakes for room to write | none here | it may matter behind a real network card, which frees a packet later |

A short call between two idle processes takes about 400 µs at both ends together in `experiments/wakings`, where no function has 8%. **Outside a load, what is left is the number of calls,** and pings are the largest kind.
