# Blocks were settled without peers that were too slow for an offer

**Found by** a tester, which was a model, on real processes. Of 7 sound peers, two had 1 Mbit/s. `bridge --to` ended after 62 s with 50 MB settled, of which those two had 3 MB each. Every block was stored on five.

**Cause.** A peer whose offer overran was *down*, like one that is absent, and a stored block waits for no such peer. It showed once [a backfill went on past slow peers](one-slow-peer-stops-a-backfill.md).
New blocks had the same fault in another place: they gave a late peer 10 s, whether or not it was taking data.

**Fix.** Such a peer is *slow* until that offer ends. Other hosts stand in for it as before, but a lot that cannot reach eight without it waits. If unstored blocks need its memory, it is let go unsettled, and another lane offers its block again.

**What failed.** At first a backfill's lot kept its memory while it waited. A tester, which was a model, gave one peer of 8 a limit of 100 kbit/s. Storing stopped after 41 of 233 blocks, and a new block of 2.4 MB waited behind them.
`TestStoringWaitsForNoSlowEighthHostAndSettlingDoes` shows that.

**Cost.** With under 8 fast hosts, settling, and so the end of `--to`, keeps to the pace of the slowest peer that still takes its offers. A liar can make that about 2.5 KB/s. The second lane takes up to 32 MiB more in a small network.
The script's load took 903 to 988 s in three runs, and over 1,000 in two that were stopped then, where its lines need 400: after 3 minutes, the slow peers' own repair begins to fetch the same blocks.

**Tests.** `TestALotIsNotSettledWithoutSlowPeersThatNobodyCanStandInFor` and `TestSlowPeersKeepNoNewBlockWaitingForMemory`, in `internal/bridge`, and `blackbox/cases/operator/settled_on_five.py`.
That script waited 420 s for the bridge, which is about what the bare bytes need. So a bridge that did right got no verdict. It now waits 1,800 s, and judges as before.

## A line that overflows

On 0.3 Mbit/s with a queue of 100 ms and no download limit, a peer often said that it could not fetch a batch. Blocks were settled without it in 19 simulated runs of 42, and after later work on the transport in 1 of 12.

**Cause.** The bridge took that answer for a silence, and offered the same 2 MiB again. After two such, the peer was down.

**Fix.** The answer shows that the peer is there, so it is *slow* and not down, and its batches shrink. Its first form passed 41 runs of 41, and one on 0.18 Mbit/s. Its present form failed 1 of 56, which was not traced, so that test is still among the open ones.
A first form asked that the peer had begun to fetch, but the slowest fail before that.

**A new bug.** At first such a peer counted as busy, so nobody stood in for it. A tester, which was a model, had one peer of 12 lose all packets over 1,000 bytes. Blocks settled after 185 s, against 12 to 25 before.
`TestAPeerThatNeverFetchesIsWaitedForOnlyIfNoneCanStandIn` shows that.

**Cost.** Where no other host can stand in, a peer that can never fetch delays settling by about 3 minutes.

**Tests.** `TestNothingIsSettledWithoutAPeerThatBreaksBatchesOff` and `TestNothingIsSettledWithoutAPeerWhoseLineOverflows`.

**Open.** On 0.1 Mbit/s that queue holds one packet. The peer then stalls, or is too slow for its spot check, and a bridge cannot tell it from one that drips on purpose: `TestNothingIsSettledWithoutAPeerWhoseQueueHoldsOnePacket`.
