# Three legs in place of two round trips

## The problem

With [near holders and a paid first flight](near-holders.md) (design A), the median trace is two round trips of 53 ms and a transfer of 40. Nothing
in A can go under the round trips, and its transfer is held to three times the client's uplink, which is 30 Mbit/s.
Design B has the locator's holder pass the request on, and a holder of the bundle send at once. Three things stand in its way.

- **The address.** The bundle's holder may send only to an address that it has proved itself. The client does not know who that will be, so it cannot enclose a token.
- **The router.** The client's admits only answers, and it has not called that holder.
- **The carrier.** One locator's holder in five lies. It must not be able to aim bundles at anyone, the client included.

## Options

| option | verdict |
| --- | --- |
| The locator's holder forwards the client's padding, which buys three times its bytes | It needs no state, and would serve new clients. But the bundle's holder would send on another peer's word, so any peer could reflect without forging an address. Not built |
| The client encloses all its tokens | 20 KB, which delays the request by 16 ms, and gives a liar one flight from each of thousands of peers. Not built |
| Peers remember proved addresses, and trust any request for one | Whoever knows a client's address draws a flight from every peer that knows it: 800 MB for 400 KB. Not built |
| Keep router holes open to all near peers | 30 packets a second from an idle client. Not needed: see below |
| Whole mirrors on 512 fast peers a zone, so that few must know the client | It would replace [the mirror rule](mirrors.md), and double its upkeep. Not built |
| **Peers keep the client's token, and the client signs a warrant for one transaction** | Built, and kept beside A |

**The router needs no trick.** The locator takes two legs and the push three, so by the triangle inequality the locator comes first, by about half a round trip. The client
calls the pusher at once, and the hole opens as that datagram *leaves*. It is the same call, under the ID that the warrant fixed. So if nobody
passed the request on, or the pusher has forgotten the client, that datagram simply starts the call, and the trace is one of design A.
There is no fallback path to get wrong, and the reply is still sealed to the client's own request.

The pusher checks that its block has the warrant's transaction. Without that, a carrier could name another block to each peer that knows the client.
With it, a carrier can draw one copy of the wanted prefix from each of that block's near holders, once.

## Whom to enlist with

The first prototype enlisted along an arc of IDs, told the locator's holder how far it had got, and picked the nearest holder on it. That gave 99 / 233 ms at 2,000 peers.
But three carriers with slightly different hints would pick different pushers, and each wrong one wastes a flight. Now each client orders peers by a hash of their ID and its key, and enlists in that order.
The first holder of a block is then the one that knows it if any does, the carrier needs no progress, noise in hints changes nothing, and load is even.

At 20,000 peers the largest region has about 3,400 fast peers. A client that asks a few times must not pay for those, and one that goes on should soon have them all.
So the rate follows a fading count of its traces: one peer for every four. Enlisting takes three short datagrams and no key agreement.

## What it gains

    cd experiments && go run ./readpath -clients 150 -aged 180 -traces 30     # and -push=false

`readpath` runs the product's clients, reads and transport with the lab's liars, among settled peers that do no repair. Seed 1, one run each, at the commit that adds warrants.

| peers; traces made before | design | p50 | p97 | p99 | p99.9 | peers asked | KB down | KB up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000; up to 8 | the mix, which is A for them | 145 | 244 | 285 | 375 | 7.7 | 127 | 51 |
| 20,000; 180, an hour | A alone | 135 | 226 | 273 | 371 | 6.8 | 122 | 31 |
| | **the mix** | **100** | 203 | **254** | 344 | 10.7 | 127 | 10 |
| 20,000; 260, seed 2 | the mix | 103 | 207 | 261 | 422 | 8.2 | 129 | 9 |
| 2,000; 70 | the mix | 100 | 190 | 223 | 284 | 6.6 | 115 | 8 |

In the lab, with 500 peers and clients 20 minutes old (seed 5), the mix gave 100 / 199 ms and asked 6.0 peers. At 20,000 it misses the aim of 240 because of `asia`: there a pusher that is dead, or an unmarked liar,
still costs 230 to 310 ms, and that was four fifths of the slowest 1%.

B alone is not a design: a client with no standing would need a third round trip, as in "no paid flight" of [near-holders](near-holders.md#what-each-step-gains), 184 / 366 ms.

The three passes are 3.5 KB between peers, which `readpath` does not count and the lab does.

## What it costs

- **Calls.** In its first hour among 20,000 peers, a client enlists with 19 peers a trace on average. After that it is about 3, for newcomers at 15% churn, so it asks more than the aim of 7.
- **CPU.** A signature at the client, a check at the pusher, and a shortlist at each carrier. It saves about 30 datagrams of padding at both ends.
- **Memory.** Up to about 1.5 MB at a peer. A client's tokens shrank from 30 bytes to 19, and it keeps 4,096 to 8,192 of them: up to 156 KB of its state.
- **Privacy.** A client's key now lasts while it is in use, so peers can recognise it across addresses.

## Wrong guesses

- I put B off because it seemed to need either standing holes in the router or concentrated mirrors. It needs neither.
- I expected it to move only the median. It takes 20 ms off the p99 too, since long transfers start sooner and run at the line's speed.
