# Peers behind home routers

**Decision.** A peer counts only once a host that it has not called gets through to it, at an address that it vouches for.
[The protocol](../docs/protocol/routing.md#reachability) has the rules.

## The problem

A peer learned that it was reachable from neighbours, whom it had called, and whom any router therefore admits.
`experiments/routers/trial` runs 20 public peers and 40 behind nftables, as real processes in network namespaces, and retires 10 public ones. One run each:

| program, filter | the 40 say | bundles on them | shards under 5 reachable copies, of 64 |
| --- | --- | --- | --- |
| `b6ef0fa`, by connection | `serving` | 770 | 48 |
| `8afe780`, by connection | `unreachable` | 0 | 0; all have 8 |
| `8afe780`, by address, for the whole host | `unreachable` | 0 | 0; all have 8 |

## Options

Only the last was built. The others fail on paper.

- **Others check from a second socket.** That finds a filter by port, and passes any filter by address.
- **The peer calls from a second socket, so its listening port opens nothing.** It needs no third party, and finds both of RFC 4787's filters.
  It misses a firewall that remembers addresses for the whole host, and a filter that appears later, since replies keep it open.
- **A dial-back after two minutes of silence.** It names no third party, so it reflects nothing. But every peer would wait two minutes to join.
- **Chosen: a relay has a stranger dial, from a new port.** A quick answer needs a host that the peer has not called, and that host can only hear of it
  from another. So one datagram is reflected, shorter than the request, and only on the word of a peer in the table. A name in a slice already draws more.

The peer knows who is a stranger from a log of all that its endpoint sends. Others need no check of their own against honest peers, and a dishonest one
can tell peers from clients anyway.

## What went wrong on the way

Small networks have no strangers, so a relay's own dial must do there. Nearly all the trouble was in that fallback, and repeated runs found it.

| fault | fix |
| --- | --- |
| One liar, as relay and as dialer, counted as two witnesses, and a reachable peer of five called itself unreachable | misses count only if they have no host in common |
| A bootstrap peer has answered everybody, so only liars' inventions were left as strangers | an unasked call from a stranger excuses those misses |
| With 4 public peers and 4 filtered, a filtered one used the public ones up as relays, or met only other filtered ones. 14 of 30 runs had a wrong verdict | one relay arranges several dials; a peer rests for 130 s; a pass among unchecked peers takes 5 rounds. Then 1 of 60 |
| After a restart the router still admits the old partners | a file marks an unreachable peer, which then waits |

In simulation a peer that loses its port is found out in 20 to 75 s if the filter is by port. By address, among 60 peers that run only routing, it takes 2 to 5 minutes.
Joining takes about 2 s, and up to 17 s among 5 to 10 peers of which a fifth lie, or 130 s more after a rest.

## Upgrading a network whose filtered peers have the only copies

The trial's third form stores with `b6ef0fa`, wipes every public disk, and restarts with the new program. The first run recovered nothing: only filtered peers had
the chain's history, nobody polls them, and they announced it once, while their tables were still empty. They now announce until someone has heard. In the next run all
64 shards were on 8 or more public peers at the first look, about two minutes later.

## Stolen addresses

A pong was sealed under the peer's key, but said nothing of where it had been called, so a keyless forwarder took 780 of 800 table entries. A ping now names the address.
Two relatives were closed with it: a matching 64-bit ID replaced a live contact, and eight invented names on a host kept its real peer out of a bucket. An attacker
who matches an ID while its owner is away for over 90 s still keeps the place.

## Port mapping

NAT-PMP and UPnP come from the libraries that go-ethereum uses. Neither speaks PCP, and the one library tried for it, `netbirdio/go-nat`, could not be fetched. A MAP request is one fixed struct of 60 bytes, so it is written here. A peer asks only when others see it at a
public address that is not its machine's, which no test or lab run can bring about. All three were tried against a mock only.

## A hidden peer that passed

`TestTheOnlyCopiesComeOutFromBehindRouters` failed once in CI. Twelve hidden peers and eight public ones start together, and one of the twelve took itself for reachable. Its copies then counted among the eight.
A log of each round showed two ways. Every stranger was kept out, but one relay had arranged all those dials, so one liar could explain them, and the five rounds ran out before a second relay answered.
Or the peer passed after two rounds, in which its strangers had been spoilt: it had just dialled them for their own checks.

| rounds in which called hosts must get through | runs that fail |
| --- | --- |
| 2 to 5 | 10 of 96, and 5 of 96 at `eaef0ae` |
| two more for each missed stranger, if no reachable host has got through | 10 of 400 |
| **5 for every peer, and two more for each missed stranger, up to 16** | 1 of 400 |

That also ended the need to know whether a relay is reachable, so `observe` no longer says. It costs a network that has no strangers three more rounds, about 2 s.
What remains is a peer that has called every public host before its first verdict. Only 130 s of silence could tell, and every small network would pay that.
