# A gateway's tries never added up for 1 to 2 MB of code

**Found by** a tester, which is a model, on real processes, in one run for each line.

**How it showed.** Eight peers, 3 shard bits, and blocks whose one transaction touches 50, 82 or 160 contracts of 24 KB. A new gateway was asked for `debug_traceTransaction` with `callTracer`, up to 14 times in a row, which took 105 s.
The table has the try that succeeded. No release was tried.

| the gateway's line | 1.2 MB | 2 MB | 3.9 MB |
| --- | --- | --- | --- |
| 1 Mbit/s each way, a delay of 20 ms | none | none | 7 |
| 2 Mbit/s down, 0.5 up, 20 ms, a queue of 1 s | 1 | none | 4 |
| 4 Mbit/s down, 1 up, 300 ms, 2% loss | 14 | none | 7 |
| 0.4 Mbit/s each way, 30 ms, a queue of 300 ms | none | none | none |

On the first line, 14 tries at 1.2 MB brought the gateway 15.9 MB. A transaction that touches 6,400 tiny contracts and 60 large ones failed on these lines too.

**Cause.** A transaction's code is in one part, and a failed try kept only whole parts and gathered blobs, and nothing under 256 KiB. Blobs were gathered only once a reply had over 2 MiB to go.
So a part of under about 2.3 MB came in one try or never, and so did a part or a head of any size that was all data.

Reading the code showed the same mistake in more places. A reply of six blobs that was cut short kept none. What was kept was lost to any fetch of the block's header that came between two tries,
to a try that found no memory, and to its own size, if the cache's blobs took it past 15 MiB.

**Fix.** Any try at which parts have begun to come leaves a remnant, however it ends, and the next has parts name their blobs. Each blob is kept as it arrives.
A named read can skip the start of its first part, so a long part goes on where it broke off. Only its own sender is asked to, so a lie still has one author. [The protocol](../../docs/protocol/reading.md#tries-add-up) has the rules.

Skipping alone did not do it: 2 MB of data took over 100 tries on three simulated lines of four. Reads began at the head, where there was nothing to skip. And each try spent its first seconds on finding out
again that the line was the limit, with reads of up to eight holders, of which any one won. A try now starts from the last one's speed and sender. With a race in every try, 0.4 Mbit/s still needed 20 to 35.

| simulated tries of 7.5 s, and those that the line needs | 0.2 Mbit/s | 0.4 | 1, with a queue of 1 s | 2, with 600 ms and 2% loss |
| --- | --- | --- | --- | --- |
| 2 MB of code | 29 to 39; 11 | 10 to 11; 6 | 4; 3 | 3 to 5; 2 |
| 2 MB of data in one part | 39 to 48; 12 | 8 to 11; 6 | 4 to 5; 3 | 3 to 5; 2 |

The first column is from before the next change. There a reply's first window is far more than the router holds, and what has come behind a lost piece is not kept.

Real processes behind `tbf` then still failed 14 tries at 0.4 Mbit/s. A shaper lets a burst through, so the client took its line for nine times as fast, and asked for 20 replies at once, of which hardly a blob came whole.
A gathering now goes by the speed that the last try kept up, and asks for less at a time. I also capped a read's window at a second's worth. That took twice to four times the tries in simulation, and was not kept.

| real processes, one run: the try that succeeded, before; now | 1.2 MB | 2 MB | 6,400 tiny contracts and 60 large |
| --- | --- | --- | --- |
| 1 Mbit/s | none of 14; 3 | none; 7 | none; 7 |
| 0.4 Mbit/s | none; 12 | none; 13 | none; 25 |

At first the planner also woke at the end of every spell on a full line. That made a single long try miss its limit in 3 runs of 150 of `TestASlowLineCarriesALargeItemAboutOnce`. It now does so only in a later try's first 1.5 s, and none of 700 miss it.

Letting a fetch run on after its caller's deadline was not built. One abandoned request would take a slow line for minutes.

**Cost.** A try that follows a failed one takes a round trip or more for its code, and waits 1.5 s for a holder that stalls. A slow sender can keep a part for three tries. A first try is planned as before.
The field is new: a peer of an earlier release resets such a read, so a part that is too long for one try without its code needs one newer holder, which may take many tries to be chosen.
Blocks that take over 16 MiB together, and are tried in turns, can still push each other out.

Tries of [two callers out of step](callers-out-of-step.md) needed a fix of their own.

**Tests.** Those of `internal/overlay/fetch/tries_test.go`.
