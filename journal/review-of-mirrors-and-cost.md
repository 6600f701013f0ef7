# A review of mirrors and a peer's cost

**Decision.** The four rules that [filled-mirrors](filled-mirrors.md#what-was-deleted) deleted are back, and so are pings every 10 s. The flag *filling*, the earlier start and the rarer looks stay.

## The tests that had been eased

| test | had become | now |
| --- | --- | --- |
| `TestPeersThatDoNotKeepTheirMirrorsAreFoundOut` | one liar, which claims more than exists | both old liars, and that one |
| `TestAGrowingMirrorIsPolledOnlyByThoseWhoWaitForIt` | without the case "shirks" | as it was |
| `TestTheSuccessorOfAMirrorThatHasLeftDoesNotWait` | 75 s for 30 | as it was |
| `TestANewcomerWaitsTwoHoursToMirrorAndFillsBeforeItOffers` | a third empty, for a fifteenth | as it was, and the flag must be clear at the end |

Each needed its rule back. A level that rises only once it is filled goes well with the flag: a newcomer's shards keep their old mirrors meanwhile, and the flag covers the peers that must offer first.
A successor that does not watch the peer that has left still learns of it only at its next look, which is up to 45 s later and was 10.

What a liar gains by keeping no mirrors is small. With [this patch](../experiments/mirrors/shirk.patch) a fifth of the peers do only that:

    cd experiments && go run ./readpath -peers 2000 -clients 500 -seed 1 -flagged 0

| p99; p99.9 of warm traces, in ms | seed 1 | seed 2 |
| --- | --- | --- |
| none is found out | 279; 372 | 275; 322 |
| all are (`-flagged 1`) | 268; 296 | 274; 312 |

I had expected tens of ms at the p99. So the audits are back for the promise, and for the p99.9, more than for the main figure.

## Pings

A peer whose shards had 12 copies pinged every 20 s, since the first death that it noticed would have all its neighbours pinged at once. But that alarm is rationed to one in 30 s, after a burst of two.
Ten members watched 16 peers. Four of those died 15 s apart, and then the other twelve together.

| deaths that a watcher had not noticed after 15 s | at 20 s, in 5 runs | at 10 s, in 20 runs |
| --- | --- | --- |
| of the first, lone one | 6 to 8 of 10 | 0 |
| of the twelve | 7 to 40 of 120 | 0 |

That overstates it a little: the members stayed at the slow pace, where a real one would have left it after noticing five deaths. But a rescue has 45 s in all, the planner's simulations knew nothing of the slower pace, and it saved 1.8 kbit/s.
`TestStaggeredDeathsAreEachNoticedWithinFifteenSeconds` holds the bound.

## What it costs

By [the earlier count](cost-of-a-machine.md#a-peer-at-rest), a peer at rest sends 1.8 kbit/s more in pings and 1.9 in audits. That was not measured again, and it misses the must of no more than the release.
A look at the hints works out the neighbours' mirrors again, but comes every 45 s.

## A fault of the flag

[It stayed clear](bugs/mirrors-listed-before-they-were-chosen.md) if a load began in a peer's first 45 s.

## Why the timed runs were longer

| | the benchmark | on four quiet cores, one run each |
| --- | --- | --- |
| `experiments/load`'s bridges end, `89e43bb9` | 50 s | 16.7 s, and 68.6 CPU-seconds |
| a later commit, with the rules above | | 16.2 s, and 64.6 |
| a lab run of 60 real peers and 100 blocks, beside the release's | | 93 s against 88 |
| of 120 and 500 | | 118 s against 117 |

So neither delay shows at these sizes on quiet cores. It is not the search for anchored keys, which the load has off and the lab deals beforehand, and the stocktake takes no such time. **The cause was not proved.**

The likely one, for 500 peers, is the lab's wait for copies after the load. It ends after 2 s in which no peer gains an item, if every item then has eight copies, or else at `load_settle_s`.
Spare copies and a slow peer's gaps are now filled in spare time, so among 500 starved peers that may never come. The wait would then add 60 s to a young run and 120 s to a settled one, which fits both.
The time between the log's last "storing blocks" and its first "waiting for mirrors" would show it.

In the run of 120, a minute after the load, the release had 0.8 mirrors of each bundle and this program had none, nor any spare copy. Its peers presumably still took the load to be going on, which on full cores lasts two minutes longer. So there a young network can be slower than the release's.
