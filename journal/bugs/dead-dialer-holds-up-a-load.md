# One dead dialer held up a bridge's first receipts for 4.5 s

**Found by** me, a model, while measuring the margins of tests. `TestFullAndDeadPeersArePassedOver` allows 20 s. It took 12 to 18.6 s, and failed once in about 230 runs.

**Cause.** Dialers are asked three at a time, and a round is counted whole. With 2 of 20 peers dead, about half of the first receipts waited out a dead one.
Now and then all the holders of a dead peer's items did. The bridge then began its two tries of that peer 4.5 s late.

**Fix.** If after 1 s all but one of a round have got through, the next two are asked. Should both get through, the peer passes, as it would have whatever the slow one said. No verdict changes.

**Test.** `TestOneDeadDialerDelaysAPassLittleAndQuickLiarsGainNothing`, in `internal/overlay/reach`. The bridge's test then passed 360 runs, in at most 19 s.

**Cost.** Up to two more probes in such a round.

**What is left.** Each of a bridge's first two surveys can wait 2 s twice for dead peers, each time with a chance of about one in five. All four waits together would just fail that test: about one run in 800, by estimate.
