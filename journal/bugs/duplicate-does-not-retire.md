# A duplicate often does not finish retiring

**Found by** a tester, which was a model, on real processes, in 4 runs of 5. The peer blamed the others, and matched the alert for few copies on a sound network.

**Cause,** by reading. Peers keep one address for an identity, so they ignore the duplicate's nudges and farewells. It takes its twin for itself, and so needs a further holder, whom it cannot recruit.
The alert matched every retiring peer: the shards that it had left were counted, and their copies were not.

**Fixed.** The advice names the twin, and says to remove the identity. A retiring peer reports the copies of what it has left.
The tests are `TestADuplicateThatCannotRetireBlamesNobodyElse` and `TestARetiringPeerCountsTheCopiesOfWhatItHasLeft`.

**Left.** The wait itself, which loses nothing: `TestADuplicateRetires`, under the `open` tag, fails on 3 seeds of 4. To heed a second address, partners would have to be kept by address. That was not tried.
