# One slow peer stopped a backfill, and the bridge said that all was well

**Found by** a tester, which is a model, in a single run on real processes.

**How it showed.** A node with 728 blocks at scale 0.5 and 4 shard bits, 12 peers, and a bridge with an uplink of 30 Mbit/s. One peer's line carried 0.3 Mbit/s each way, with a queue of 100 ms.
The bridge stored 306 blocks, and then none for over 100 s, while `/health` said "storing: all is well". With no slow peer it stored 696 in 34 s. No release was tried with one slow peer.

In simulation, with 700 blocks, it stopped after 274 for 71 and 90 s in two runs, and then finished. The control's longest pause was 3 s.

**Cause.** A lane has memory for two waves, 32 MiB in a small network, and gets an item's share back only when that is settled (`ticket.settled`).
A backfill's lot waits for a slow peer before it is settled (`prospect.count`), though others have stored it long before. So the memory fills with stored lots, and `lane.publish` can send no more until the peer has them or is given up on.
With ten times the memory, as an experiment, the same load took 21 s.

`planner.slowness` counts only the unstored lots that the planner has. It has none, since the blocks wait in the lane. `Status` looks at those only after half an hour.

**Fix.** The planner is told when the backfill waits for memory. If a few peers have all the work that is left, and nothing has been stored for half as long as the last wave took, they are laggards:
stored lots go on to other hosts without them. If more than a third are slow, the bridge keeps to their pace, and says `slow` after a minute with nothing stored.

A slow peer that had signed for a small batch could also be named as the source of 3 MB, and so hold up fast ones. A source is now asked for no more than it could take itself in an offer's time.

Some runs still paused for 17 to 19 s. In one that was traced, the bridge sent 270 KB/s of 3,750 for 12 s while fast peers waited. A backfill yields to a queue, and goes by the least wait that callers tell of in 200 ms.
The slow peer pulls after every piece and a fast one after a hundred, so in most periods only the slow one had spoken. One caller's word alone now counts only if it has had half of the bytes.

**Cost.** A laggard's shards have gaps for repair to fill, and a copy on one more host. It is tried again after 3 minutes, which costs another short pause.

**What failed.** At first only a peer with a late offer was a laggard. One on 2 Mbit/s was never late, since its own offers were the only ones from which the planner was learning its patience. It still made pauses of 22 to 50 s.

The first form also settled a lot when no host could stand in. A tester, which is a model, saw `--to` exit with most blocks on 6 of 9 hosts, three of which were slow.
Such a lot now waits for its laggards: `TestALotWaitsForAStragglerThatNobodyCanStandInFor`. So with under 8 fast hosts, [settling](settled-without-slow-peers.md) keeps to the slow ones' pace.

**Tests.** `TestOneSlowPeerDoesNotStopABackfill` and `TestThePlannerSaysWhyNothingIsStored`, in `internal/bridge`, and `TestACallerThatSpeaksOftenHoldsNoOtherBack`, in `internal/overlay/transport`.

[Several slow peers](slow-peers-lower-a-bridges-pace.md) still slow a backfill.
