# A long block took many minutes to reach peers on slow lines

**Found by** a tester, which is a model, in a single run on real processes, on an overloaded machine.

**How it showed.** Six peers, each with a line of 0.4 Mbit/s both ways, 3 shard bits, scale 0.3, and a bridge on an unlimited line with `--from` at a block of 2.4 MB of data. The block was not stored in 399 s, though a peer's line needs 48 s.
The bridge sent 19.8 MB, and the peers received 4.7 to 12.8 MB each. `/health` said `slow` from about 150 s on. No release was tried.

So far as the simulation shows, the overload was not to blame. With queues of 100 ms and a bridge on 30 Mbit/s, it took 227, 295, 328, 373 and 502 s, and two runs were ended at 384 and 576 s. With fast peers it takes 6 s.

**Cause.** A log of the simulation shows three things.

- The bridge takes its own line for slow. `Endpoint.Waiting` says that peers wait for the link, while that sends 17 to 86 KB/s of the 3,750 that it could. `uplink.budget` then allows one offer at a time, and each takes a minute or more.
- Pulls from the bridge break off, one of them after 2.46 MB of 2.54, and nothing of a long part is kept. They seem to miss the pace of 16 KiB in 10 s.
- Once a peer has the block, the others also pull it from that one, over the lines that their writes need.

The budget is not the whole cause. With `thinLine` at zero, as an experiment, four runs took 222 to 348 s, and pulls still broke off.

The first two have one root. No pace of a caller's goes under 1 Mbit/s, and its window is cut only when a round loses over two pieces. So on such a line it lost a piece or two of every few, for ever.
The bridge's transport took two callers' losses for its own link's, and went down to its slow lane.

**Fix.** Once a write has met congestion on a line of under 1 Mbit/s, its window keeps to what the line carries in a round trip, plus 3 pieces. After the first flight it then loses almost nothing.
A caller that waits for a few pieces no longer counts as waiting for the link. And a long item gives up its share of the uplink once that has had time to send it, so the next copy starts sooner.
It took 84 to 102 s in 25 runs.

**What failed.** With 4 pieces and two round trips, it took 112 to 142 s. With 3, but the copies starting as before, it took 89 to 141 s.

**Cost.** None is known. A pull that does break off still starts again.

**Test.** `TestALongBlockIsStoredOnPeersWithSlowLines`, in `internal/bridge`. It allows three times what a peer's line needs, and failed 10 runs of 10 without the fix.
