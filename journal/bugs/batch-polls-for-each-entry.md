# One dead peer failed much of a batch at `latest`

- **Found by:** a tester (a model). After 20 unknown hashes, 247 to 526 of 900 balances were refused.
- **Cause:** each entry polled six peers, and gave a dead one a fifth of the time left. With under 5 s left, that was too short for the peer to be noted as absent, so the next entry waited again.
- **Fix:** the entries of one HTTP request share one poll. It begins after all of them were made, so it is fresh enough for each.
  Noting shorter silences was weighed, but a hurried caller could then have far peers left out for everybody.
- **Tests:** `TestABatchWaitsOnceForADeadPeer`, in which 408 of 900 were answered before, and `latest_batch_near_dead_peers.py`.
- **Cost:** if that poll draws a dead peer, all entries at `latest` wait for it together.
