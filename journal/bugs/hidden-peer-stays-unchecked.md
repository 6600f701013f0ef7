# A hidden peer in a new, small network had no verdict for minutes

**Found by** me, a model, in looping the tests. `TestAPeerBehindARouterTakesNothingEvenAfterARestart` failed 10 runs of 300.

**How it showed.** A peer behind a router, among 10 others, still said "unchecked" after a minute. It took no data, so only its owner's wait was wrong.

**Cause.** If two liars could explain its missed dials, a peer keeps quiet for 130 s and checks again. It came to that in two ways.
It counted misses that have no host in common, greedily, and two such could touch all the others although no two hosts did.
And while the network started it dialed for others, so that it had only two strangers left for itself.

**Fix.** It searches for the two liars. Until its verdict, it dials only one stranger for others, unless it has heard of 16 hosts.

**What failed.** The first change alone left 5 failures in 400. The second, for networks of any size, slowed a large one's start:
`TestInventedPeersDoNotSpread` found tables 99.7% full in the median, for 99.9%, and failed once.

**Cost.** In a small network that starts all at once, some dials are refused and asked of another peer.

**Tests.** `TestMissesThatTakeThreeLiarsNeedNoRest`, in `internal/overlay/reach`, and the test above, which then passed 500 runs of 500.

## One run in 400 still failed

With each round logged, 2 runs of 844 failed. In both, the peer rested with three or four strangers that had never dialed it.
A stranger declines to dial until it has its own verdict, by the fix above, and was then passed over for 45 s. The check was over in 13.

**Fix.** Before its first verdict, a peer asks a stranger that has declined again after 2 s. One that was silent still waits 45 s, so invented names gain nothing.

Five strangers or fewer were tried in 16 runs of 212 before, and in 3 of 424 now, of which none failed. So few runs cannot show by themselves that the failure is gone.

**Test.** `TestAStrangerThatDeclinesIsSoonAskedAgainAndASilentOneIsNot`, in `internal/overlay/reach`.
