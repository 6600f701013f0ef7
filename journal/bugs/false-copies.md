# Three kinds of liar count as copies

**Found by** the models that [disguised audits](serves-only-auditors.md), [weighed "busy"](always-busy-counts-as-a-copy.md) and [bound proofs to their holder](proof-relayed-to-its-asker.md). Each left a part as beyond mending.
The known issue then became an assumption, with no test. One part is now fixed. **The rest is open.**

**How it shows.** Of 24 whole peers on the simulated network, some begin to lie. These are the honest copies of the rarest item, in three runs of 30 minutes each.

| liars | copies |
| --- | --- |
| 8, or 14, deny every read (the control) | 8, after 40 to 80 s |
| 14 tell every client "busy" | 2 |
| 8 relay every read from an honest holder | 4 |
| 8 deny every host that has no peer | 4 |

## "Busy": fixed in repair, while five hosts serve

**Cause.** A holder took it for an overload if most of its partners turned clients away. So liars needed only to be the most.

**Fix.** Five hosts that serve clients also show that there is no general overload. It still takes 5 minutes of nothing but refusals, and an auditor with no queue.
The second row then reached 8 copies after 15 minutes. Below is one run of 20 minutes for each cell, with 339 copies stored at the start.

| a strike if | 14 liars: honest copies | 18 | 22 | no liar, and all turn 80% of reads away: items copied | 95% |
| --- | --- | --- | --- | --- | --- |
| most serve, as before | 2 | 1 | 0 | 0 | 0 |
| any serves | 8 | all 6 | both | 122 | 0 |
| **most, or five hosts** | **8** | **all 6** | **0** | **0** | **0** |

My first try, the second row, passed the overload test in which every read is refused. It took a partial overload to show that it adds repair.

**Cost.** Honest peers that refuse every client for 5 minutes send what these liars send, and are replaced too: 14 of 24 cause 226 further copies, where they caused 25. An overload of many machines was not run.

Late pongs [got round that rule](feigned-overload.md), and no longer do.

**`status`** went by the majority too. If most turn clients away, it now looks three more times at those that serve as well. It is an overload only if under an eighth serve at every look, which chance rarely gives while most reads are refused.
That costs three more audits of each peer in an overload, and an alarm if an eighth of the peers are spared by it.

In such an overload `--check` still passed, though no client was served. It now looks again after its grace, and then cannot tell. So no number of these liars passes it. The cost is exit code 1 in a true overload.

**Open.** Liars still pass in repair while under five hosts serve, and with a bridge while they are the most. A bridge has one look at most peers, so it cannot tell who serves steadily; repair later replaces them.

## Relays: open

A relay sends the same bytes, so only its delay can tell. I timed 1,020 reads on the simulated network, and added to each a read by a random host from its nearest holder.
The median went from 120 to 173 ms. A deadline that fails 1% of honest reads fails 2% of relayed ones, and one that fails half of those fails 33% of honest reads.
A deadline that goes by the peer's pings is no better, since it can delay its pongs.

So no audit of identical copies can find a relay. Each holder would have to keep its own encoding, too slow to make within a deadline. That means a new store, and decoding for every read. It was not built.
Nor would it end the loss: the same liar can keep true copies, pass any audit, and delete them when the last honest holder dies. Only [placement](captured-shards.md) bounds what liars can take with them.
A relay does serve clients for as long as one honest copy lasts. What it takes away is the margin against deaths.

## Serving only peers: open

To every host that has a peer, this liar sends just what an honest holder sends. No rule that goes by what peers see can tell them apart, whatever socket or key they use.
A reader elsewhere sees it, but cannot prove silence. If holders took its word, any stranger could have honest holders replaced. A fix needs trusted readers at secret addresses, which the network does not have.

**Tests.** `TestAMajorityThatFeignsBusyIsReplaced` in `internal/replica/repair`, with `TestPeersThatDenyEveryReadAreReplaced` as its control. `TestAPeerThatTurnsEveryClientAwayIsNoCopy` in `internal/replica/census`.
Expected to fail: `TestPeersThatRelayEveryReadAreReplaced` and `TestPeersThatServeOnlyPeersAreReplaced` in `internal/replica/repair`.
The test's relays answer no read from their disks, but still use them for listings and pulls.
