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

## Doubling ahead of the losses

The test of a standing backlog (12 callers, 10 Mbit/s, at most 1.12 times the bytes) failed 6 runs of 659. Each 200 ms that seemed to lose
under 3% doubled the pace, but its losses came a period late, and were divided by twice as many pieces. Two runs in three reached
49 Mbit/s, and sent 1.115 times the bytes. A few kept a false estimate of 24 Mbit/s to the end, and sent 1.3 times.

| try | runs | median | worst | what else |
| --- | --- | --- | --- | --- |
| divide by the smaller of this period and the one before | 240 | 1.081 | 1.119 | a fifth still doubled twice |
| wait a period after each doubling | 240 | 1.093 | 1.128 | a caller beside a slow one got 10.7 Mbit/s, not 13.7 |
| stop doubling as soon as losses show | 800 | 1.078 | 1.293 | |
| the first and third, and cut from the pace if it is under what arrives | 1,500 | 1.076 | 1.101 | that caller got 8.9 |
| the first and third | 1,200 | 1.077 | 1.111 | kept |

One of those 1,200 runs had a call reset. Late replies had raised its caller's patience to 2.1 s, so one lost pull outlasted the 3 s for
which a peer keeps a reply. That reading comes from the gaps in other runs, and from a test that repeats it. A caller now pulls again within 1.4 s.

## Yielding to the owner's traffic

Back-to-back batches left a Reno flow about 3 of 20 Mbit/s. The window ignores loss under 2%, because at the 0.3% of the `wan` model Reno's
own rule holds it to about 22 packets, and each reply starts anew. So the rule went where the knowledge lasts: the peer slows all of its
background replies while every caller's round trip shows a standing queue.

`go run . neighbours tracewell`, one simulated run each, in Mbit/s as ours / the Reno flow's:

| scene | `3f85b5e` | by delay alone (`bf9b55d`) | by delay and loss (`4b61416`) |
| --- | --- | --- | --- |
| up 20, 1 batch | 13.5 / 3.2 | 2.0 / 17.1 | 3.5 / 15.6 |
| up 20, 4 batches | 16.4 / 2.5 | 2.1 / 17.1 | 1.9 / 17.2 |
| up 20, 1 batch, alone | 15.5 | 16.2 | 16.2 |
| down 50, 1 batch | 27.1 / 13.5 | 4.1 / 43.6 | 10.3 / 37.4 |
| down 50, 4 batches | 41.1 / 3.5 | | 36.1 / 9.0 |
| down 5, 1 batch | 3.4 / 1.2 | 0.9 / 3.8 | 0.9 / 3.8 |
| up 2, 1 batch | 0.9 / 0.9 | 0.9 / 0.9 | 0.8 / 1.0 |

Delay alone is the more polite, and lost. I had expected the least wait of a period to see through a crowded processor. In a backfill of
400 blocks on 20 real peers, on four overloaded cores, it held batches back in 982 of 1,271 periods, and took 35 s where the old code beside it took 29.
A router's full queue also loses packets, and a processor's does not. Asking for a recent loss as well, it held back in none of 1,175, and took 29 s against 32.

Slower batches wait longer for their turn, and that showed an old fault: a reply that waited 5 s in the peer's queue timed out, as five of
six did under an upload cap. Its pulls are now answered with "working".

## A slow uplink

On 2 Mbit/s, cuts went under the floor of 8 but the estimate did not, so the pace crept back between traces. Now the estimate follows
reports of under 4 Mbit/s, once two callers have lost much. Lone traces cost 1.09 times their bytes, down from 1.31. Beside a Reno flow,
packets dropped fell from 19.6% to 8.5% (stock QUIC had 9.2), and the flow kept 1.4 Mbit/s in place of 0.6. The traces' p99 rose from 4.6 to 7.6 s.

## Still wrong

- Batches from four peers into one downlink still take most of it. Each peer yields for itself, and only for 10 s after a loss of its own.
- Batches keep 1 Mbit/s, which is half of a 2 Mbit/s line. Traces never yield.
- Callers at two addresses can talk a peer's estimate down to 1 Mbit/s, until honest reports raise it again.
- A peer that has never been measured takes about a second of sustained sending to find a 100 Mbit/s link.
