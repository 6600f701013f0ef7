# One queue at the peer, and one line at the caller

**Decision.** A peer ranks requests and replies by class, sheds clients by the time that they would wait, and says "busy" before any
cryptography. A caller books every piece from one bucket, paced by its measured downlink. [transport.md](../docs/protocol/transport.md#a-peers-queue) has the rules.

"The release" below is its transport alone, without the shedding that `serve` did and the turns that `fetch` took. Real processes ran on a
machine with a load average of 30 to 110 on 32 cores, so only counts and large ratios mean anything.

## When the processor is the limit

`go run . overload` in `experiments/transport`: one peer process with one processor, 5 ms of work for each read, and 200 callers that give up after a second.
Reads served a second, in two alternating runs:

| offered | the release | the queue alone | and a memory of refused calls |
| --- | --- | --- | --- |
| 180 | 180, 180 | 180, 180 | 179, 180 |
| 540 | 37, 39 | 106, 92 | **181, 186** |
| 1,800 | 2, 7 | 105, 132 | **183, 190** |
| 90, just after | 32, 0 | 90, 90 | 90, 90 |

The release started a goroutine for each request, so its queue was Go's, where nothing can be ranked or dropped. A fixed number of workers would not do either, as
handlers block for seconds. A worker now summons just one other, which runs only when a processor is free.

I expected that to be all. But half of the work was still for nobody: a caller repeats its ask while it waits, takes "busy" for the first copy and leaves, and the second copy is
then served. Served reads wait 330 ms at p50 under overload, since the socket's own queue is not seen.

## When the uplink is the limit

`TestGoodputStaysFlatWhenTheUplinkIsTheLimit`, simulated: strangers read 130 KB, pay for a third, and give up after 2 s. The useful share of the link, and the median wait:

| offered, over capacity | the release, 10 Mbit/s | 10 Mbit/s | 5 Mbit/s |
| --- | --- | --- | --- |
| 1 | 46%; 1.6 s | 90%; 0.48 s | |
| 3 | 12%; 1.5 s | 92%; 0.62 s | 85%; 0.72 s |
| 10 | 12%; 1.6 s | 91%; 0.59 s | 85%; 0.73 s |

| change | gain by itself |
| --- | --- |
| a reply that must wait says hello at once, so that its whole length counts in the queue and not only the paid third | at 10 times, the wait fell from 1.6 to 0.8 s, and the useful share rose from 85 to 91% |
| heavy losses by two callers lower the link's speed, and not only the pace | the estimate of a 10 Mbit/s link fell from 13 to 10, and the wait from 0.84 to 0.59 s. On 5 Mbit/s, bytes sent fell from 1.42 to 1.28 times those read. A caller beside a slow one gets 11.8 of 20 Mbit/s, down from 14.9 |

Three tries at finding a slow link sooner failed. Cuts with no bound from what has arrived, and ignoring the first tally, both undershot because losses are reported late:
as little as 55% of the link was useful. Admitting requests at 8 Mbit/s until the link is measured changed nothing, as the excess is in the router and not in the queue. So a new peer on
5 Mbit/s that is overloaded from its first second still loses a dozen replies.

## The caller's line

`TestManyCallsFillTheDownlinkAndNoMore`: 32 reads at once from 32 fast peers. Bytes sent over bytes read, in a first spell and then a second. Headers and spares make 1.07.

| line, Mbit/s | the release | now | measured as |
| --- | --- | --- | --- |
| 5 | 4.00, 1.97 | 1.54, 1.12 | 0.95 of it |
| 15 | 2.34, 1.30 | 1.22, 1.07 | 0.95 |
| 50 | 1.41, 1.23 | 1.13, 1.07 | 0.94 |
| 100 | 1.26, 1.20 | 1.11, 1.07 | 0.94 |

Both keep the line full. Twelve reads on 15 Mbit/s ended between 0.8 and 1.5 s. They now end one by one from 0.2 s, and a client's read that starts last ends at 0.4 s.

It is a bucket and not a window, so a peer that stalls holds nothing. The first spell is poor because only loss shows that a low speed is the line's own.

A usual read beside 16 reads of 12 MB was told "busy", as one such reply filled a peer's memory. With a pool of their own, usual replies took 0.7 to 0.9 s, waiting
their turn at the caller. Dropping a read one class after a megabyte made that 0.1 to 0.6 s. In a real gateway (`BenchmarkHeavyCallers/largest`), an ordinary request fell from 2.3, 3.7 and 4.5 s to 0.25, 0.41 and 0.53.

First flights now fit the socket's buffer together (`TestFirstFlightsFitTheSocketTogether`). On real sockets the gain is unproved. With 212,992 bytes, `go run . buffer` took 1.08 to 1.30 times
as long as with 4 MB in three runs of the release, and 1.00, 1.01 and 1.47 times now, while the machine's load changed the times themselves fivefold.

## The roofline of one read

`go test ./internal/transport -bench Answer -cpu 1` has a peer's own work, without the kernel. Each is the best of five, in µs, before the change of library below:

| "busy" | a short reply | 130 KB | a stranger's key, on top |
| --- | --- | --- | --- |
| 1.9 | 5.3 | 75 | 51 |

The floor for 130 KB to a stranger is one X25519, one pass of AES-GCM, and three `sendmsg` calls with segmentation offload. In a profile of a peer that is kept busy (`go run . saturated`),
leaving out receiving and polling, `sendmsg` is about a third, sealing a quarter, spares an eighth and all else a quarter. So the transport takes at least 1.7 times that floor. It is not cheaper than the release there:
199 and 249 µs for 150 KB, against 157 and 213, and 178 and 180 for 50 KB, against 105 and 156. Spares explain a part of that, and the rest was not traced. They are now left out when requests queue.

An idle peer pays four times as much, nearly all for waking up: a short call whose own work is 5 µs costs 110 to 230. So wakings are what was counted.

| change | gain by itself |
| --- | --- |
| trains of 20 ms, not 8 | 130 KB at 20 Mbit/s: 5.3 wakings and writes, from 7.8. No change at 50 Mbit/s, where a train's 52 pieces are the limit. A neighbouring flow keeps the same share |
| no pull for a hello that follows a piece, and no second pull for a reply that is all paid for | one or two wakings |
| CIRCL's X25519 | 61 µs against 94 in the same minute. [waking.md](waking.md) had turned it down, when a trace asked 30 peers and cost far more in other ways |
| the caller reuses the pieces that spares cover | 182 KB allocated for a 150 KB read, from 356; the release has 221 |

For a 150 KB read with a token, an idle peer's context switches fell from 8.3 to 5.0. Its CPU was 680 to 850 µs against 790 to 900, which is within the noise. What is left is Go's:
a timer's wait is rounded down to a millisecond and so often wakes twice, and a socket is polled for room after each write.

## What it cost in code

The package grew from 2,827 lines to about 4,100, for payment, tokens, the queue, the downlink and source addresses. Introductions, the download cap, the backlog, the strain and the
first window's controller are gone, and six limits became one rule for sharing a pool. Three controllers are left: a reply's window, the downlink, and the uplink with its yielding.
