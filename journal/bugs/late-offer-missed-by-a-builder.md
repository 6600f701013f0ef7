# Now and then one slow peer still set the pace of partners

**Found by** CI, in `TestOneSlowPeerDoesNotSetThePaceOfPartners`. With three partners it failed 4 runs of 80, and took 12 to over 45 s. It is what [the first fix](slow-peer-holds-up-partners.md) left.

**Causes,** from traces of slow runs:

1. A builder looked for its late offers every 2 s, and missed one that was late for less. Its referee, which was losing pieces to the slow peer, could not time that and ruled that it works well.
   That ruling stood for 5 minutes, though the referee's own offer became late during the test. So the builder waited for the slow line to take all of its lots.
2. A builder that had found the peer late still waited for the ruling. The referee's test shares the full line, and took 19 s in one run.

**Fix.** Late offers are noted by the tick that makes them late. A builder that has one counts its lots at once, where five other places have signed, as any ruling would then let it.
A referee's own finding ends its timing, and corrects a ruling that it has made.

**What failed.** With that alone, a referee on 1 Mbit/s called fast peers slow, in 2 runs of 11: its own line had made them late. It always had, if the referral came after its own offers were due.
A referee now goes only by offers in whose whole life its line was fast, and lost pieces for one peer at most. To judge the line tick by tick still failed 2 runs of some 140, since the signs of congestion come and go.
Nor does such a referee tell partners that a peer fails. That was not seen by chance, though about one first try in ten timed out.

**Tests,** in `internal/bridge`. Each was run 6 times without the fix.

| | failed |
| --- | --- |
| `TestABuilderDoesNotWaitForAPeerThatWasLateForAMoment` | 6 |
| `TestABuilderNeedsNoRulingOnAPeerThatItHasFoundLate` | 6 |
| `TestARefereeDoesNotHoldItsOwnSlowLineAgainstAPeer/late` | 5 |

Its case `stalled` failed 4 runs of 4.

With the fix, each subtest of the first test passed 360 runs, over three builds. The median was 11 s and the worst 23 s.

**Cost.** A builder with no dealings with a slow peer now waits for it whenever the referee's line is slow too.
