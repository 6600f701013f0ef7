# Misrouters made a bridge's survey slow, and sometimes short

**Found by** looping the tests: `TestABackfillIsNotSentToInventedPeers` failed 6 runs of 299. In three nothing was stored in 10 s, and in three an item went to a peer just past its radius.

**Cause.** A bridge makes two surveys before it places anything. In that test's network, 18 of 2,400 such pairs took 9 to 13 s. 19 first surveys missed a peer, and so did one second survey. One peer fewer widens the radius.

- A survey drew its sources from hearsay, of which half can be invented, even when it had a table of peers that two others had named. Each round of two silent sources cost 2 s, and a slice that ran out of sources waited 5 s more.
- Its lookup waited 5 s if liars had led every path astray.
- After the first round it mostly asked peers from anywhere. In a young network, two of those can lack the same newcomer.

**Fix.** Each source is from the table or from hearsay, whichever has left fewer calls unanswered. The first six are from the 32 or more peers around the slice, who know it at first hand.
Two copies are no longer enough to drop over a hundredth of a slice. The lookup ends 2 s after its first answer. Of 2,400 pairs, the slowest then took 6 s. In about 100 networks, none of some 4,000 later surveys was short.

**What failed.** The first fix asked only the slice's own members, and the bridge's test still failed 1 run of 60. In 3 networks of 75, the five honest members of one slice had not all met 10 s after they had joined, though most others knew them.
Their pings of each other were [waiting behind those of invented neighbours](pings-waited-behind-invented-peers.md).

**Test.** `TestInventedPeersMakeASurveyNeitherSlowNorShort`, in `internal/overlay/routing`. Without the fix, about one of its surveys in six is slow.

**Cost.** Four copies, and not two, of a slice that has lost over a hundredth of its peers since the last survey.

## Still open: a load 10 s after the network starts

The first form of the bridge's test did not wait for all peers to join. It failed 7 runs of 21 with this fix, each time with 93 to 95 peers in the bridge's table.
In six of those, some peers had no verdict on their reach after 9 s, so nobody could name them. In the seventh all had joined, and one was still not found.
It lately failed 1 run of 8. The cost is a copy on one more peer. No bridge can know of a peer that has yet to join, so this waits for [quicker verdicts](liars-delay-a-verdict.md).
I tried for those with four dials in the first round, in place of two. The test then failed 10 runs of 20, against 5 without that, so it was not kept.

    go test -tags open ./internal/bridge -run TestABackfillFindsEveryPeerTenSecondsAfterAStartAmongMisrouters -count 20 -failfast
