# Cheap ways to slow a peer

**Found by** the project's own records.

| way | cause | fix |
| --- | --- | --- |
| One host took 113 of 256 places, for 65 | Calls with and without a token had an account each, so that a forger could not use up a host's share | Past one share for both, a call with a token displaces one without, and one without gets a retry. A forger still keeps nothing from the host |
| One datagram, from any address, made a peer fetch a block for its cache | Anyone could ask for that | The asker must be proved, and on a host of the peer's table |

**Cost.** A holder's first request to a cache can take a round trip more. One that calls from another host than it is listed at gets no caches.

**Tests.** `TestAHostWithNoTokenTakesNoMoreThanItsShareOfPlaces` and `TestOneRequestMakesNoPeerFetchForItsCache`. The askers of `TestDemandForNothingSetsOffNoChainOfSearches` are now peers.

## What is left

Anyone can join as a peer, and then have four items a second fetched for a cache. These three were not changed. Each costs time only, and ends when the liars stop.

- **Feigned loss, and false reports of speed.** A sender learns of its own line only from those who receive. A receiver that drops packets on purpose is the same, in every bit, as a line that loses them.
  Asking more hosts to agree raises the price only by addresses, and makes a peer with few callers flood a slow line. Telling them apart takes receivers that are trusted.
- **A warrant's carrier** can draw one flight from each holder of the block, to the signer alone. The client cannot name the pusher, since it signs before it knows the block.
