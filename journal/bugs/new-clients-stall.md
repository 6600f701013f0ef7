# A new client's search stopped asking

**Found by** [half of the full test](../quorums-first-on-many-machines.md#half), which refused three stored blocks to new clients on machines that were on time. Two were at the sweep, and broke a promise.

**How it showed.** Those two said "1 of the 31 peers asked have answered", after 33 calls in 10 s. The third had found its holders 137 ms after the client's other request, for an unknown hash, ran out of time.

**Causes.** The large run kept no log of calls, so each is inferred from a test that gives the same figures.

1. All machines begin the sweep together, so the root file's 32 peers said "busy". Each of them then took a place in the search's window of 3, until an answer came in time. The one answer was late, or reported a queue.
   Its shortlist would have been asked whatever the window, but the client took the network for overloaded: the root file's peers had turned away the hedges of its other fetches. One place was freed each 1.6 s.
2. A new client whose root peers are busy runs one search at a time. That ended only when a fetch was served, so a search for an unknown hash held up all others for 10 s.

**Fix.**

- A guide takes no place in the window, and its failure adds none.
- A search that has asked only guides for 1 s asks a likely holder, whatever the window.
- Searches run side by side again as soon as one has been shown the way.
- Hedges that the root file's peers turn away are no sign of overload.
- The second 16 root peers are asked after 250 ms, and not after 50. A client's first request is no slower for that: 233 / 471 ms against 236 / 514 in `experiments/readpath`, one run each.

**After a partition.** While a search rationed its repeats, all open calls took turns, and most of those go to peers that lack the item. One of the two turns now goes to a likely holder.
In `TestAFetchEndsSoonAfterAPartition`, a warm fetch ends 0.2 to 0.5 s after the healing in the median, and within 1.7 s. A new client's takes up to 2.4 s, as before: the transport takes the first late answers for a queue, and repeats less often.
The eight refusals after the large run's partition ended between 250.1 and 252.8 s, and the healing reached the last machine at about 251 s. They may have had no way to a holder.

**Wrong guesses.** Busy root peers alone reproduced nothing in 400 seeds, since a search also tries the peer that last answered the client. It took late answers, reported queues and two sibling fetches together, and then failed one seed in 60.

**Tests.** `TestASearchGoesOnThoughNoAnswerIsInTime` in `internal/overlay/fetch/plan`, which failed half of its seeds. `TestANewClientsFetchDoesNotWaitForAHopelessOne`, `TestANewClientOutlastsARushAtTheRootFilesPeers` and
`TestAFetchEndsSoonAfterAPartition` in `internal/overlay/fetch`.
