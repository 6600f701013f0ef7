# Our own transport, against QUIC

**Decision.** Long replies stay on `internal/transport`. The best stock quic-go is a quarter slower at p50 and half
slower at p99. A fork with a larger first window nearly ties on latency, at 38% more bytes and several times the CPU.

## The problem

A client asks once in 20 s, so it has no connection to any holder. A first measurement of raw quic-go on the `wan` model
showed that the handshake and slow start were most of the wait: 150 KB from one known holder took 514 ms at p50 and 1,369 at p99.
The first window is a constant 32 packets, in v0.67.0 too. Writing a transport is a risk, so the rivals were built in full afterwards.

## The rivals

`experiments/transport/overquic` carries bundles over quic-go v0.67.0, with TLS bound to the peer's Ed25519 key. Probes, locators
and repair stay on datagrams, on the same socket. A script grafts it into a temporary copy of the product, so the lab's
simulation runs the real clients and peers over it, with the same racing and hedging.

| mode | what it does |
| --- | --- |
| `handshake` | connects to the holder that was chosen |
| `raced` | connects to all of the 13 or so peers that are probed, beside the probe |
| `0-rtt` | sends the request to the chosen holder in its first packet |
| `head` | `handshake`, while the first 40 KB come by datagram |

QUIC gets 1,400-byte packets (ours are 1,232), no post-quantum key share, and each peer's true line speed for its offers.
`0-rtt` is an upper bound and is not safe: every client holds a ticket and a token that every peer accepts. Against QUIC, the
planner was tuned for our transport, it sees only the bytes that have come in order, and a QUIC peer cannot report its queue.

## Latency and bytes

    tracewell lab generate --out W --peers 100 --blocks 300 --clients 1000 --rate 100 --duration 60s --dishonest 0 --churn 0
    # in W/scenario.json: "dishonest": {"stall": 0.1}
    COMMIT=37bb553 experiments/transport/simulate MODE WINDOW W 1 OUT

That is the reference workload's mix, blocks and load for each peer, on a fifth of its peers. Each row is one run of 4,018 warm
requests at commit `37bb553`, before parity pieces, in simulated ms. Bytes are all that peers sent to clients, headers included.

| way | first window | p50 | p99 | first request p99 | KB a request |
| --- | --- | --- | --- | --- | --- |
| **ours** | 192 | **208** | **537** | **618** | **162** |
| `handshake` | 32 | 311 | 983 | 1,034 | 166 |
| `head` | 32 | 274 | 821 | 1,161 | 192 |
| `raced` | 32 | 265 | 788 | 869 | 228 |
| `0-rtt` | 32 | 259 | 799 | 838 | 193 |
| `raced`, patched | 192 | 223 | 562 | 709 | 225 |

No request was refused or answered wrongly. Storage is the same in all. Hiding the handshake is worth about 50 ms at p50 and 190 at p99,
and the window 40 and 230 more. 0-RTT gains nothing over racing, since the probe's round trip is spent anyway.

## CPU and memory

`go run . cpu`: a call to a peer that has not been called before, between two processes on bare loopback sockets, with segmentation
offload for both. Medians of 5 runs of 400, in µs, on a busy machine. Our client also pays for a new socket and key each time.

| way | 100 bytes: client | peer | 150 KB: client | peer |
| --- | --- | --- | --- | --- |
| ours (150 KB includes the probe) | 306 | 126 | 713 | 380 |
| QUIC | 715 | 676 | 1,783 | 1,729 |
| QUIC, 0-RTT | 806 | 746 | 1,890 | 2,116 |

`raced` pays the short row a dozen times more, on top of the probes: about 8 ms a trace on each side.

`go run . memory`: an open transfer takes 35 KB of heap and stack at both ends together, and 210 KB over QUIC, without the
reply itself. A second after it, 15 KB and 118 KB are left, as a QUIC connection lives until its idle timeout.

## What it costs other traffic

`go run . neighbours MODE` puts a long quic-go NewReno flow and 50 pings a second on the same line: 60 ms round trip, a 100 ms drop-tail
queue, no other loss, 60 simulated seconds. "Traces" are Poisson, 150 KB on average, and fill the given share of the line; on an
uplink each is from a new client. A "batch" is 2 MB replies back to back. Cells are **ours / stock QUIC** (`raced`), at commit `2c92b88`.

| line, Mbit/s | our traffic | its Mbit/s | long flow's Mbit/s | ping's wait p50, ms | pings lost, % | all packets dropped, % |
| --- | --- | --- | --- | --- | --- | --- |
| up 20 | none | 0 | 19.1 | 77 | 0 | 0 |
| up 20 | traces, 25% | 5.0 / 5.0 | 12.9 / 13.4 | 17 / 23 | 0.8 / 0.2 | 1.1 / 0.7 |
| up 20 | traces, 75% | 15.3 / 15.3 | 2.7 / 2.6 | 65 / 54 | 2.2 / 2.9 | 1.6 / 5.2 |
| up 20 | 1 batch, no long flow | 16.0 / 16.2 | | 8 / 58 | 0.8 / 0 | 1.8 / 0.5 |
| up 20 | 1 batch | 14.4 / 6.3 | **2.8** / 12.9 | 44 / 80 | 1.9 / 0 | 2.2 / 0.1 |
| up 20 | 4 batches | 18.1 / 16.6 | **0.8** / 2.5 | 93 / 78 | 4.1 / 1.2 | 2.2 / 1.2 |
| up 2 | traces, 25% | 0.4 / 0.4 | 1.4 / 1.5 | 72 / 75 | 13.5 / 10.6 | **16.4** / 9.2 |
| up 2 | 1 batch | 0.9 / 1.0 | 1.0 / 1.0 | 84 / 83 | 5.0 / 10.6 | 7.2 / 5.3 |
| up 2 | 4 batches | 1.6 / 1.6 | 0.3 / 0.3 | 93 / 92 | 23.5 / 17.2 | 17.0 / 11.7 |
| down 50 | traces, 2% | 1.0 / 1.0 | 46.7 / 46.7 | 49 / 56 | 0.1 / 0.2 | 0.2 / 0.2 |
| down 50 | 1 batch | 28.1 / 12.8 | **12.8** / 34.9 | 31 / 65 | 0.3 / 0.7 | 0.5 / 0.3 |
| down 50 | 4 batches | 42.7 / 38.4 | **3.4** / 9.0 | 47 / 54 | 5.6 / 1.5 | 3.0 / 1.1 |
| down 5 | traces, 20% | 1.0 / 1.0 | 3.8 / 3.6 | 68 / 52 | 2.8 / 3.7 | 4.5 / 5.0 |
| down 5 | 1 batch | 3.4 / 2.9 | 1.3 / 1.8 | 76 / 82 | 4.6 / 3.4 | 5.7 / 2.3 |

- Ours backs off. On a line a twentieth of the speed that it first assumes, a batch settles at half of it, and no trace failed in any scene.
- Traces cost a neighbour's throughput what QUIC's would. At the 99th percentile a ping meets a nearly full queue with either.
- **Sustained transfers are not fair to Reno.** They leave it a fifth to two fifths of what QUIC does on the faster lines.
- The first run of these scenes dropped 23% of packets on the slow uplink, and had a p50 of 977 ms at 75% load against QUIC's 526.
  [pacing.md](pacing.md) has the changes that followed: now 16%, and 516 ms. They also made batches less fair: the long flow had kept 5.2 and 3.8 Mbit/s.
- Batches have since learned to yield, and the slow uplink drops half as much; [pacing.md](pacing.md) has those figures. [waking.md](waking.md) has later CPU figures.

## Wrong guesses

- I expected a wide gap to every QUIC. The patched one is within 8% for warm requests, so the case for our transport is cost, and that the product may not carry a fork.
- I blamed the unfairness on ignoring loss under 2%. Halving on any loss after slow start, down to 2 pieces, helped on the slow lines, and on 20 Mbit/s
  left the long flow 2.6 where it had 2.8. Before the pacing changes, a first window of 32 as well left it 5.6 where it had 5.2. Each reply starts slow start anew, which may be the cause; that is untested.
- The first `head` froze the simulated clock: a goroutine waited in `sync.OnceValues`, on a mutex, for one that waited on the network.

## Beside the standards

| rule | here |
| --- | --- |
| RFC 9000, 8: at most three times the bytes received, until the address is validated | kept, for each call |
| RFC 9000, 8.1.3 and 8.1.4: tokens are hard to guess, expire, and are protected from replay | 32 bits must be guessed for one flight. Tokens may be used again, and the allowance bounds a replay |
| RFC 8085, 3.1: congestion control, over all of an endpoint's traffic | a window for each reply, one pace for the uplink and one for the downlink |
| RFC 8085, 3.1: no more than TCP would take | **not kept.** The first window is 192 pieces where TCP's is 10, and losses under 2% are ignored. Only classes 2 and under yield to a queue. There is no ECN |
| RFC 8085, 3.1.10: a circuit breaker | [for upkeep](one-bottleneck.md). A client's read ends at its deadline instead |
| RFC 8085, 3.1.1: a first timeout of 1 s, and back-off | **sooner:** a third of a second, doubling to 1 s. A call that gets no answer ends after 5 s |
| RFC 8085, 3.2 to 3.4: no fragments; duplicates, reordering and damage are survived | kept |
| RFC 8085, 3.5: keep-alives at most every 15 s | none between calls; [routing](../docs/protocol/routing.md) pings some neighbours every 10 s |
| RFC 9000, 21.5 and RFC 8085, 6: send little to an address that has not answered | kept: one datagram for a call, and its repeats |
| RFC 8085, 5.1: protection from packets forged off the path | a call's 64-bit ID must be guessed |
