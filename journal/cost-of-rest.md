# What a peer costs at rest, and for a trace

**Decision.** A peer copies only what has changed in a slice of its table. One ping serves both of two neighbours.

## The problem

On a tenth of the full test, 20 peers with nothing to repair took a quarter of their core, and sent 190 kbit/s each. No function had over 7% of that. A datagram costs an idle process far more to wake for than to handle, so datagrams were counted.

| for each simulated peer, 2 to 5 minutes after a start with 20% liars | sends a second | kbit/s |
| --- | --- | --- |
| audits and other reads between peers | 3.3 | 37 |
| copies of slices | 1.5 | 14.5 |
| pings | 4.0 | 3.1 |
| summaries and listings | 0.8 | 2.2 |
| all else | 0.6 | 1.0 |

## What each change gained

| change | gain by itself |
| --- | --- |
| a request for a slice has a digest for every few entries, and the reply only the parts that differ | 14.5 to 1.6 kbit/s, and 1.5 to 0.7 sends: the reply fits one datagram, so it needs no token and no `done`. The first count had 2,000 peers and the second 600, with slices of about one size |
| one timer for all calls to the disk | it had been 5% of a peer's garbage, and 2% of its time in a load |
| copies are compared without a map | that had been 4% of the garbage |
| one timer for all handlers | that had been 2.5% of the peers' time for a trace. At first it ended an overrun as if its caller had left, which broke offers of over two minutes |
| timers may be 1 ms late, not 0.5 | not measured apart. Go rounds a wait down to a millisecond, so a thread often woke twice |

**The lab changed too.** It held a packet for its time of travel from when the process read it. So a process that was 30 ms late added that to a path of 50 ms, though on a real path the packet would not have been there yet.
It now counts from when the kernel took the packet. On busy machines that shortens the waits that the lab reports, beside those of `ba63e99`, by an amount that was not measured.

## Beside the third release

[earlier-figures.md](earlier-figures.md#processor-time) has the figures, of `2e85b0e0`. **Every must is missed.** Peers take 0.76 times the release's time for a gateway's trace, and 1.04 to 1.12 times for a light client's.
A gateway takes 1.01 to 1.08 times. A resting peer takes 0.88 to 0.96 times the processor, and as much traffic. The machine was disturbed in the last run of the new build.

The count above misled: its blocks had a fiftieth of the usual size. With usual blocks a peer sends about 200 kbit/s, of which slices were 7%. Most of the rest is long replies. **That was no peer at rest:** see below.
In a profile of such peers, the kernel has 35%, repair's planner 10% and the collector 3%.

In the runs at 200 requests a second, with no mirrors, a warm trace took 176 / 469, 166 / 530 and 163 / 545 ms, against 189 / 560, 189 / 622 and 183 / 630. That is a smaller gain at the median than simulations show, and it was not traced.

## What failed

`gatewaycpu` had these on one devnet, each added to the one before. None was kept.

| | a gateway's µs for a trace |
| --- | --- |
| no change, twice | 1,786; 1,788 |
| a request's goroutines grow their stacks in one step, to 8 KB; to 16 KB. Growing them was 3.7% of the profile | 1,780; 1,769 |
| huge pages, again. Page faults were 3.5% | 1,810 |
| code that has run before does not wait for its account's proof, so more paths are hashed side by side | 1,787 |

Verifying and replaying are 51% of that time, seven sends 8%, receiving 16% and HTTP 8%. A fifth less would take fewer hedges or a compiler for contracts.
Holding hedges back for 2 ms would give much of it on one machine, and nothing on a real network, so it was not built.

## A second look

**The measure was wrong.** `experiments/rest` printed the lab's figures, which begin at the load's end and not after the warm-up. Nine tenths of their 200 kbit/s were first audits and the filling of cores.
It now has the kernel count from 210 to 255 s after the load.

These are a peer's calls in 40 s, from the third minute after a load, among 200 simulated peers with usual blocks and a fifth lying. Its replies came to 60 KB, of which audits were 41.

| | before | after |
| --- | --- | --- |
| pings of neighbours | 64 | 39 |
| copies of slices, and lookups | 15 | 16 |
| the patrol of heads, as a mean | 6 | about 1, computed |
| checks of reach | 3 | 3 |
| audits | 3 | 3 |
| all else | about 10 | about 10 |

Bytes hardly matter. The profile is flat, with a third in Go's scheduler and its monitor thread, so the cost is in waking. A datagram wakes one thread. A timer wakes that one, and the monitor twice.
The lab's emulated network holds each datagram on a timer, so its peers wake more often than real ones.

| change | gain by itself, among 24 honest real peers on shared cores, in one run |
| --- | --- |
| one of two neighbours listens; the patrol asks one holder first, and sleeps until it is due | 24.3 to 19.9 context switches a second, and 0.217 to 0.181% of a core |
| stopped timers are swept, and small chores share a beat of 3 s | 19.9 to 17.5 switches. A profiler disturbed the time |

`ba63e99` ran beside them, with 36.9 switches and 0.283%. A program that is linked with C cannot slacken its timers, and had 33 where this one has 20.

A ping is not sealed, which is why sharing it had been passed over. So it only puts off a ping in return, for a minute at most, and the status still comes in a pong.

**The floor.** To miss a neighbour within 15 s, a peer must hear from it every 10 s. With 15 neighbours that is 30 calls in 40 s, where it makes 39. Fewer would mean trusting others to report a death.

| idea | why not |
| --- | --- |
| [Copies of slices slow to one in 40 s](../experiments/variants/quiet-copies.patch) while they change nothing. That would save up to a tenth of the calls | After 2 minutes 88 peers of 100 knew of a failing one, where the test asks for 95 |
| First audits as spot checks | Not built. Only a whole read shows that a holder sends a whole block |
