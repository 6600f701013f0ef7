# A long block takes many minutes to reach peers on slow lines

**Open.** No fix has been tried, and the cause is only partly traced.

**Found by** a tester, which is a model, in a single run on real processes, on an overloaded machine.

**How it showed.** Six peers, each with a line of 0.4 Mbit/s both ways, 3 shard bits, scale 0.3, and a bridge on an unlimited line with `--from` at a block of 2.4 MB of data. The block was not stored in 399 s, though a peer's line needs 48 s.
The bridge sent 19.8 MB, and the peers received 4.7 to 12.8 MB each. `/health` said `slow` from about 150 s on. No release was tried.

So far as the simulation shows, the overload was not to blame. With queues of 100 ms and a bridge on 30 Mbit/s, it took 227, 295, 328, 373 and 502 s, and two runs were ended at 384 and 576 s. With fast peers it takes 6 s.

**Cause.** A log of the simulation shows three things.

- The bridge takes its own line for slow. `Endpoint.Waiting` says that peers wait for the link, while that sends 17 to 86 KB/s of the 3,750 that it could. `uplink.budget` then allows one offer at a time, and each takes a minute or more.
  Probably the transport takes the losses on the peers' lines for its own link's, since all its peers have them. That has not been checked.
- Pulls from the bridge break off, one of them after 2.46 MB of 2.54, and nothing of a long part is kept. They seem to miss the pace of 16 KiB in 10 s.
- Once a peer has the block, the others also pull it from that one, over the lines that their writes need.

The budget is not the whole cause. With `thinLine` at zero, as an experiment, four runs took 222 to 348 s, and pulls still broke off.

**How to fix it.** Begin in the transport: find why the link's pace falls below what the peers' lines carry together, and lower it only for losses that a slower pace cures.
Then let a pull of a long item go on from where it broke off, and have repair wait for an item whose write is making headway.

**Test.** It allows three times what a peer's line needs, as `TestSlowPeersStoreALongBlockAndLaterOnesMeanwhile` does for peers with a download limit. Its case `slow` failed 10 runs of 10, and `control` passed all.

    go test -tags open ./internal/bridge -run TestALongBlockIsStoredOnPeersWithSlowLines
