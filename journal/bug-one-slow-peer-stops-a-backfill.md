# One slow peer stops a backfill, and the bridge says that all is well

**Open.** No fix has been tried.

**Found by** a tester, which is a model, in a single run on real processes.

**How it showed.** A node with 728 blocks at scale 0.5 and 4 shard bits, 12 peers, and a bridge with an uplink of 30 Mbit/s. One peer's line carried 0.3 Mbit/s each way, with a queue of 100 ms.
The bridge stored 306 blocks, and then none for over 100 s, while `/health` said "storing: all is well". With no slow peer it stored 696 in 34 s. No release was tried with one slow peer.

In simulation, with 700 blocks, it stopped after 274 for 71 and 90 s in two runs, and then finished. The control's longest pause was 3 s.

**Cause.** A lane has memory for two waves, 32 MiB in a small network, and gets an item's share back only when that is settled (`ticket.settled`).
A backfill's lot waits for a slow peer before it is settled (`prospect.count`), though others have stored it long before. So the memory fills with stored lots, and `lane.publish` can send no more until the peer has them or is given up on.
With ten times the memory, as an experiment, the same load took 21 s.

`planner.slowness` counts only the unstored lots that the planner has. It has none, since the blocks wait in the lane. `Status` looks at those only after half an hour.

**How to fix it.** More memory only moves the pause. When a lane waits for memory, have the planner pass over the peers for which only stored lots are waiting, and settle those with the next hosts.
That leaves holes for repair to fill, so the peer should be passed over for whole shards. And have `Status` say `slow` once blocks have waited for a minute with none stored, wherever they wait.

**Test.** Its case `slow` fails, and `control` passes. It checks the pause, and only logs the health. Each case takes 20 to 30 s.

    go test -tags open ./internal/bridge -run TestOneSlowPeerDoesNotStopABackfill
