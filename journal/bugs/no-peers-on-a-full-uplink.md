# Behind a long block, a bridge stopped storing new ones and said `no_peers`

**Found by** a tester, which was a model, on real processes: a block of 2.3 MB on an uplink of 1 Mbit/s, among 8 sound peers, in 2 runs of 14. It repeated in 1 of 5, for 89 s, and small new blocks then waited for 92 s.

**Cause.** On the full line, a peer now and then fails to fetch a batch. A peer that was late with the long block got new blocks only until its first such failure. One that was down got a trial only when it had no other work,
and the long block was always in its queue. So each failure took a peer away for minutes, and after four, nothing was stored. The state then counted those peers as absent.

**Fix.** A late peer may fail once, as any other may. New blocks and the backfill each have their own trials. A peer whose trial waits for the bridge's own line is not counted as absent.

In 7 runs since, the bridge never said `no_peers`, which at the old rate could be chance. The tests fail every time without the fix.

**Cost.** New blocks go to more of the peers meanwhile. The longest that one waited was 16 to 26 s, against 11 to 13 s in the good runs before. The long block took 210 to 272 s, against 204 to 224.

**Tests.** `TestPeersThatMissedABlockBehindALongOneAreOfferedTheNext` and `TestPeersWhoseTrialsWaitForTheUplinkAreNotCalledAbsent`, in `internal/bridge`.
