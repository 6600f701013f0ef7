# Pacing a peer's link

A reply of 120 KB should leave in one flight, or slow start costs two more round trips. But a peer may have 10 Mbit/s behind
a queue of 125 KB, and nearly every caller is new, so no per-connection state can learn that. The knowledge has to live in the
peer: one estimate of its link, and one pace for all replies. Getting that right took six tries. Each failure is now a test in
`internal/transport`, or a scene in `experiments/transport`.

| try | what happened | how it showed |
| --- | --- | --- |
| Callers report the speed at which pieces came; pace at 1.25 × the second best of six | Fine for lone replies. With a backlog, replies interleave, each caller sees only its share, and the estimate falls to its 8 Mbit/s floor | `devnet` and `lab run` hung in the load. I had guessed that first-in, first-out bursts would keep reports whole; pulls break the bursts up |
| Scale each report by the reply's share; never lower the estimate if pieces came as fast as they went | The load worked. But 1.25 × for ever overflows the router | A bridge on 10 Mbit/s sent 65 MB for 32 MB of replies, and got 6.9 Mbit/s through |
| Cut the pace when over 3% of pieces are pulled again | Still 1.33 × the bytes, at 6.9 Mbit/s. Most repeats were no losses: a caller whose pieces only waited in the peer's queue timed out and pulled its whole flight again | A trace of the tallies: 100% repeats at a pace under the link's |
| On silence, pull only the last three pieces | 1.20 ×, 8.8 Mbit/s. What was left was the first 400 ms, sent at the guessed 50 Mbit/s with no feedback | the same trace |
| Trust the guess for one flight only, count repeats when they are asked for, and let a throttled sample confirm only the throttled speed | 1.06 ×, 9.1 Mbit/s; headers alone are 1.03 × | kept |

Two more came from running beside other traffic. On a 2 Mbit/s uplink at a quarter of its capacity, 23% of packets were dropped,
because the floor of 8 Mbit/s guarded against lying callers. Letting losses by two different callers go under the floor brought that
to 11% (stock QUIC: 9%). My first form of that let late repeats cut the pace several times for one overflow, and throughput on 10 Mbit/s fell to
7.5; the cut now stops at what is known to arrive, and goes under the floor only on the third cut there, which leaves 16% dropped.

The tests still failed one run in ten. Scaling a report by its share was noise: the caller's interval and the peer's are a window
apart. I tuned floors and filters for several rounds before seeing that the scaling was not needed at all. A link with a backlog
measures itself, as what it carries without loss, and callers' reports matter only for lone replies. With that, 180 runs of 180 passed.
One test changed on the way: it read the estimate once, at the end, and now takes the mean of 15 readings, with the same limit.

A late first copy of a piece that had been pulled again was taken as proof that everything before its second copy was lost. It
showed up only when parity pieces made such copies common; see [racing.md](racing.md).

## Still wrong

- Back-to-back long replies take more than their share from a Reno flow: 14.5 against 2.7 Mbit/s on a 20 Mbit/s link. The window
  ignores loss under 2%, because at the 0.3% of the `wan` model Reno's own rule holds a window to about 22 packets. Traces are short and cost a
  neighbour the same as QUIC does; repair is what is impolite. An operator can cap the upload. A delay-based rule for background replies is the next thing to try.
- A peer that has never been measured takes about a second of sustained sending to find a 100 Mbit/s link.
