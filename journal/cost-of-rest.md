# What a peer costs at rest, and for a trace

**Decision.** A peer copies only what has changed in a slice of its table. Pings stay as they are.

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

[fifth-release.md](fifth-release.md#processor-time) has the figures, of `2e85b0e0`. **Every must is missed.** Peers take 0.76 times the release's time for a gateway's trace, and 1.04 to 1.12 times for a light client's.
A gateway takes 1.01 to 1.08 times. A resting peer takes 0.88 to 0.96 times the processor, and as much traffic. The machine was disturbed in the last run of the new build.

The count above misled: its blocks had a fiftieth of the usual size. With usual blocks a peer sends about 200 kbit/s, of which slices were 7%. Most of the rest is long replies, probably to audits, but that was not counted.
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

## Not built

- **One ping for both neighbours.** A peer could skip its ping of a neighbour that has just pinged it. That would save about a third of the pings. But a ping is not authenticated and has no status, and finding a death in 15 s would take a timer for each neighbour.
- **A coarser beat for chores** would save about half a waking a second, of over ten.
