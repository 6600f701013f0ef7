# Paying for a first flight

**Decision.** A caller with no token pays with copies of its ask, the reply starts at once, and the caller's first pull proves its address.
A token draws one flight until the host shows again that it receives, which makes it safe to keep for 12 hours. Long replies end with
Reed-Solomon spares. [transport.md](../docs/protocol/transport.md) has the rules. The code landed in `810aae5`.

## The problems

- A stranger needed a round trip for a token before it could ask for anything long.
- A token was worth too much. Whoever had once held an address could send one 57-byte ask in its name and draw 246 KB, again and again, for 30 minutes.
  Short replies amplified too: in `TestATokenDrawsOneFlightWithoutFeedback`, 23 KB drew 998 KB from `b6ef0fa`.
- One XOR spare in each 24 pieces mends no burst, and fails in about 1% of reads at 0.3% loss. That is just where the p99 is.

## Measured

    cd experiments && go run ./flights -reads 3000

One read of 130 KB from one holder at 50 Mbit/s, 60 ms away, in simulated time. Every client is new unless it says *lasting*.
`wan` loses 0.3% each way. `mobile` is 15 down and 5 up, and loses 1% in fades of 4 ms. Cells are p50 / p99 / p99.9 in ms, from one run each.

| way | `wan`, the release | `wan` | `mobile`, the release | `mobile` | KB up | holder's writes; wakings |
| --- | --- | --- | --- | --- | --- | --- |
| a probe, then the read | 147 / 205 / 542 | 146 / 147 / 542 | 200 / 595 / 720 | 197 / 592 / 642 | 0.1 | 5; 5 |
| nothing paid | as above | 146 / 147 / 542 | | 197 / 592 / 642 | 0.1 | 5; 6 |
| a third paid | | 140 / 140 / 142 | | 174 / 258 / 570 | 17 | 17; 18 |
| all paid | | **99 / 125 / 132** | | **138 / 283 / 319** | 47 | 39; 40 |
| a token | 85 / 131 / 182 | **84 / 85 / 181** | 138 / 309 / 385 | 135 / 277 / 351 | 0.1 | 5; 5 |
| a token, lasting | 85 / 133 / 182 | 84 / 85 / 184 | 138 / 310 / 423 | **135 / 158 / 192** | 0.2 | 5; 5 |
| a token, no spares | 84 / 194 / 252 | 84 / 146 / 241 | 135 / 306 / 490 | 135 / 306 / 361 | 0.1 | 4; 5 |

What each change gains by itself:

| change | gain | cost |
| --- | --- | --- |
| paying for all of a reply | 47 ms of 146 at p50 | a third of its bytes up, and a waking of the holder for each datagram |
| padding that is copies of the ask | a lost ask costs nothing: p99.9 is 142 and not 542 | the peer remembers its last few hundred calls |
| Reed-Solomon spares in place of XOR | p99 from 131 to 85 | none in bytes: 138.5 KB where there were 141.6. They are about an eighth of a busy peer's CPU for a long reply |
| spares sized by the bursts that the line has lost, and a copy of the ask 10 ms later | `mobile` p99 from 233 to 158. The 233 is with spares doubled by the mean loss | 4% more bytes, on such lines only |
| pacing padding by what has got through | a second read over a 1 Mbit/s uplink takes under 175 ms. Otherwise its pull waits behind its own padding | |

Paying for a part of one reply gains little in the median, since the rest still takes the second round trip. The gain needs the whole of what is
asked of each holder to be paid for. A token is better than any payment: it is sooner, and wakes the holder an eighth as often.

## Choices

**What renews the allowance.** An echo of the reply's salt proves receipt, and costs nothing where a pull or a done is sent anyway. But a short reply has neither,
so an honest caller's debt would have grown until it cost a round trip. So a token that is newer than the debt clears it too. I rejected "any token newer than the last one
shown", since a caller could collect a token a second and spend them in order.

**Where debts are kept.** In a fixed table by hash, honest traffic would keep clearing a victim's slot. An exact map can be flushed. It is therefore just so large that the asks
which flush it are more bytes than the flight which that frees.

**What a token is tied to.** The CLI has a new port each time, and routers change ports. So a reply needs only the host to match. Requests that make the peer call
back need the port too, and have 16 more bits of MAC for that.

**A stale token.** It costs no more than having none, for a reply longer than would have been paid for. For a shorter one it costs a round trip, once: the reply says that
the token was refused, and the caller then pays beside its other old tokens. I first guessed at a refusal from the order of packets, which missed short replies and let one liar
spoil every token for good. It is now a bit of the salt, and the next honest peer undoes a lie.

**The key in the first piece only.** In every piece it would cost 3.3%. One hello of 79 bytes repeats it.

## Tried and dropped

| try | result |
| --- | --- |
| hold paid pieces for up to 4 ms, and send them in trains of 12 | writes fell from 17 to 8 for a third paid, and from 39 to 12 for all. But p50 rose by 3 ms, wakings hardly fell, and a busy peer batches by itself |
| fill the last piece, so that spares follow it in one train | one write less of five, for up to 1.2 KB more |
| the library's Reed-Solomon encoder | not run: it inverts a matrix as wide as the reply, where a Cauchy matrix needs one as wide as the losses |

## Faults that review found in the first form

- A pull moved a reply out of the account for unproved callers, so one host could take all the memory by never showing a token.
- A paid reply arrives as slowly as it was paid for, and the peer took that for its link: a later free reply of 200 KB took 299 ms, where it now takes under 245.
  A peer that only sends paid replies still knows no more than a floor for its speed.
- Holes were pulled again by time. Behind a queue of one second, that repeated them until the peer reset the call. They now go by order.
- A reader that waits for a second call to the same peer deadlocks under backpressure, if the first reply fills its share of that peer's memory. Hence `Ask.Buffer`.
