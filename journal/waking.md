# What a call costs an idle process

A later count of wakings, and the change to CIRCL's X25519, are in [one-queue.md](one-queue.md#the-roofline-of-one-read).

**Decision.** On Linux the socket makes its system calls raw, so that Go's monitor thread stays asleep. Trains are longer,
pulls are fewer, and a standing goroutine answers. Every reply is still sealed, at one X25519 on each side for a stranger.

## The problem

The reference workload needed 26 cores, with 20% in Go's scheduler and 12% in its monitor thread ([overload.md](overload.md)).
A backfill on small machines made ten context switches for each datagram ([small-machines.md](small-machines.md)). Benchmarks that
call back to back showed neither, as their processes never go idle.

The runtime's source gave the cause. The monitor thread sleeps while a process is idle, and the next ordinary system call wakes it, in
case that call should block. It then polls every 20 µs. So the read of each lone datagram woke a second thread.

## Measured

`go run . idle` in `experiments/transport` calls eight peer processes over loopback, each every 32 ms, all with `GOMAXPROCS=1`.
Cells are `3f85b5e` → `4b61416`: medians of three alternating runs, on a busy machine. The caller's figures include its own timer.

| call | peer, µs | its context switches | caller, µs | its context switches |
| --- | --- | --- | --- | --- |
| one datagram, from a stranger | 246 → 181 | 4.6 → 1.6 | 438 → 253 | 13.6 → 3.8 |
| one datagram, key already agreed | 183 → 126 | 3.9 → 1.5 | 329 → 206 | 11.5 → 3.8 |
| a probe and 150 KB | 699 → 414 | 15.1 → 4.2 | 797 → 637 | 19.7 → 12.9 |
| a probe and 2 MB | 3,445 → 2,188 | 80 → 17 | 3,497 → 2,959 | 43 → 33 |

Under `perf stat`, a stranger's call took 27 system calls in both processes together to send, receive, poll, sleep and wake. With raw
calls it takes 16: sleeps and futexes fell from 13 to 2.

| change | why |
| --- | --- |
| Raw `sendmsg` and `recvmsg` | All of the gain for lone datagrams. One read in each 256 KB is ordinary: a sleeping monitor preempts nothing, and bulk data brings long work |
| The socket joins trains itself | They were joined only on a bare socket, so no lab run had that |
| Bursts of 8 ms, not 2; trains of 52, not 32; a pull for each quarter of a window, not each 16 pieces | Pulls were 11% of a batch's CPU. Not measured apart |
| Pieces' memory is reused | Not measured apart |
| A standing goroutine answers when it is free | Growing stacks fell from 5.4% to 1.4% of lightly loaded peers' CPU, in one profile each of 40 peers |
| An offer is a *slow* ask | Ten calls of 900 ms sent 11 asks, where they had sent 32 asks' worth and added 224 ms to the caller's lateness |

In that profile sending is now 5% of the peers' CPU, receiving 5% and key agreement 4 to 5%. The monitor thread is still 5 to 8%;
the ordinary calls that are left are nearly all the disk's.

Latency on `wan` did not move. With 100 simulated peers and 20% dishonest, p50 / p99 in ms:

| seed | before | after |
| --- | --- | --- |
| 1 | 203 / 499 | 203 / 498 |
| 77, twice | 223 / 497, 223 / 506 | 223 / 514, 223 / 506 |
| 78 and 79, changing only the burst | 181 / 556, 207 / 576 | 180 / 565, 208 / 570 |

Longer bursts cost something in one scene. Where traces take 75% of an uplink whose queue a Reno flow keeps full, their p50 rose from
about 500 ms to 700, and the flow's share from 2.5 to 3.0 Mbit/s. Going back to 2 ms undid both.

## Not taken

- **Cheaper key agreement.** The standard library's X25519 took 60 µs of CPU, CIRCL's 45, and an Ed25519 signature in its place 33.
  At 5% of a peer, that is worth neither a dependency nor a second kind of reply. Leaving "not here" unsealed would let anyone on the
  path forge it. A caller already skips the work for a call that it has closed.
- **No `done` after a short reply.** It would save a datagram, and hold one of the peer's 256 places for 3 s.

## Late first packets

An ask that is held for 1 to 4.5 s is repeated meanwhile, and the copies arrive together. In simulation the handler ran twice, as it does with no
delay, and the peer sent 1.09 times the reply. Nothing needed changing; `TestLateFirstPacketsCauseNoStorm` keeps it so. Past 5 s the call fails.
