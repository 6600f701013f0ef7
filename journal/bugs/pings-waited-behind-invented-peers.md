# Pings of true neighbours waited behind those of invented ones

**Found by** tracing `TestABackfillIsNotSentToInventedPeers`, which had failed once in about 170 runs. That run's message was lost, so this is the only cause that I found, and not proved to be that run's.

**How it showed.** Among 96 peers, 16 of them misrouters, one honest peer could be missing from 44 tables of 80, ten seconds after all had joined.
I had 100 bridges survey each of 34 such networks. In that one network, 42 ended a peer short, which widens the radius and sends a copy to a host too many.

**Cause.** A peer enters the home slice only by answering a ping, and 64 queued pings are on their way at once. Each lookup that met a misrouter queued 32 or 64 invented peers, and each of those held a place for 4.5 s, twice.
The queue was served in order, and grew to over 200. True neighbours waited at its end, even those that had called.

**Fix.** A ping goes last if only one answer has named the peer, or if it is the second ping of such a peer. Another answer that names the peer, or its own call, moves it up.
A liar that names its inventions twice gets the old order, and no more.

| most tables of its own half that lack a peer | 0 | 1 | 2 | 3 to 6 |
| --- | --- | --- | --- | --- |
| before, 30 networks | 17 | 3 | 3 | 7 |
| with this fix alone, 30 | 29 | 0 | 1 | 0 |
| with the later changes to joins, 259 | 248 | 7 | 4 | 0 |

Since then, none of 2,880 bridges in 48 networks ended a peer short, and the test passed 259 runs of 259.

**Wrong turn.** Some 580 runs under `test/seeds` passed, and in about 280 networks no peer was missing from over 5 tables. There the last peer mostly joins 4 to 6 s later, so the load begins when the queues have drained.

**Test.** `TestPingsOfInventedPeersHoldUpNoOthers`, in `internal/overlay/membership`.

**Cost.** A pass over the queue, whenever it is longer than the free places.

**What is left.** Two of the 2,880 bridges ended with an invented peer in their tables, and in 2 networks of 259 some honest tables had one. That is not traced, and has failed no run.
Tables in the other half of the space still lack a peer at that moment: 8 of them in the median, and up to 23. A bridge's second survey asks the peer's own half first.
