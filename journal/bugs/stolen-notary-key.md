# One stolen key aimed 256 KB from every peer at any host

**Found by** the model that [added certificates](../certificates.md), which widened the guarantee to allow it.

**How it showed.** With a notary's key, a thief signed for an address that had never called anyone. In the test, two holders of one block sent it 340 KB. Over all blocks, 20,000 peers would send 5 GB.
Lying notaries also made peers send 1.7 times the bytes for honest traces, since a client took each challenge for a failed push.

**Cause.** A peer sent a long reply on another node's word that the address receives.

**Fix.** Certificates are deleted, with their budget and the late echoes. Only a peer's own token proves a host. A root file's `notaries`, the node's `--notary` and a scenario's `notary_fault` are read and ignored, and `tracewell notary` still prints its line.
A certificate at the end of an older client's warrant is skipped, so that client gets a challenge.

| considered | why not |
| --- | --- |
| several notaries' signatures | one operator has all the keys, and the promise would still rest on them |
| a smaller budget | any budget that helps one trace is 100 KB from each of 20,000 peers |
| clients greet peers in advance | it keeps the promise, and gains only speed. [It was measured](../certificates.md#certificates-a-quorum-or-greeting) |

**Cost.** A trace from a holder that has not met the client takes five one-way legs in place of three.
In `experiments/readpath`, three runs each in turns with the fourth release, a warm trace's p50 / p99 went from 103 / 240 ms to 157 / 315, and a first one's p50 from 217 to 262. Other changes lie between those builds.

**Tests.** `TestAStolenNotaryKeyDrawsNothing` in `internal/overlay/fetch`, which drew 379,744 bytes before. The fix left 40,800 for 236,000 sent, and none since a read with a certificate counts as malformed.
The tests of certificates went with them. `TestRoutesOfEarlierReleasesStillLoad` and `TestARootFileThatNamesNotariesIsReadWithoutThem` cover stored data.
