# Tests that failed once

One failure refuses a whole piece of work, so each is traced. These failed in CI, or in a full run before it.

| test | rate | cause | since the fix |
| --- | --- | --- | --- |
| `TestAPartitionMultipliesNoPackets` | once | [the product](bugs/a-ping-from-before-the-heal.md) | 200 of 200 |
| the index and a locator's dead holders | once | [the test](bugs/a-test-destroyed-its-own-block.md) | 20 of 20, on real processes |
| `TestScarceShardsAreRescuedOverLinesThatClientsFill` | 3 of 88 | [the product](bugs/rescue-trickles-in-a-flood.md) | 120 of 120 while recruits obeyed, and 80 of 80 without that rule. The slowest of the 120 took 42 s of its 45 |
| `TestALastCopyOfMuchCodeIsSentOnceBeforeAnyTwice` | its set-up was slow in 5 of 52 | [the product](bugs/much-code-failed-every-audit.md) | that set-up, 52 of 52 |
| `TestASlowLineCarriesALargeItemAboutOnce` | 7 of 900 | [the product](bugs/reads-outlived-a-refusal.md) | 2,100 of 2,100 |
| `TestAPeerBehindARouterTakesNothingEvenAfterARestart` | always, for an hour | [the product](bugs/loss-probe-breaks-the-silence.md) | 1 of about 800 still failed |
| the same | 1 of 243, with each round logged | [the product](bugs/two-relays-arranged-every-miss.md) | 515 of 515, each with two misses or more to spare |
| `TestAPeerThatLosesItsPortIsFoundOutAndComesBack`, by address | 1 of 413 | [the product](bugs/a-doubting-peer-kept-its-strangers-warm.md) | 208 of 208. The slowest took 320 s of its 600 |
| `TestABackfillIsNotSentToInventedPeers` | 1 of about 170 | [the product](bugs/pings-waited-behind-invented-peers.md), by inference | |
| the same, after a change to joins | 1 of 24 | [the product](bugs/invented-neighbours-feigned-a-large-network.md) | 259 of 259, with both fixes. The slowest load took under 7 s of its 10 |
| `TestAPeerWithBothFamiliesHasNoFindingBeforeItHasTriedIPv4` | 26 of 416 | [the product](bugs/one-relay-for-ipv6.md) | 483 of 483 |
| `TestMirrorsAreNoCopies` | 13 of 349 | [the test](bugs/a-test-took-a-part-for-a-copy.md) | 252 of 252 |
| `TestALastCopyIsRescuedWhileAnEighthIsBeingReplaced`, 8 MB | 1 of 25 set-ups | [the test](bugs/a-test-spared-a-part-of-a-shard.md) | 31 of 31. Two copies took 21 s of their 30 at most |
| `TestAPeerThatMissesStrangersPutsOffItsSweepButNotForEver` | 3 of 217 | [the test](bugs/an-invented-dialer-looked-called.md) | 200 of 200 |
| `TestMirrorsFollowTheTipAndOutlastARestart` | 2 of about 290 | [the product](bugs/a-restarted-peer-audits-one-at-a-time.md) | not fixed |
| `TestAbandonedFetchesLeaveNothing` | 1 of 24 | [the test](bugs/a-leak-test-weighed-bounded-tables.md) | 90 of 90 were within three fifths of its limits |
| `TestACountTakesLittleMemoryBesideTheClaims` | once | the product took 382 to 403 bytes of its 400, since a list grew by steps for each shard | 275 to 301 bytes |
| the last test of `test/ethereum/manual.test.mjs` | hung in 4 of 4 | no file reached its limit of 3 MB, and the wait had no end. The limit is 1.5 MB, and files reach about 2 | 2 of 2 |
| `TestAStopwatchCountsNoPause` | once | the shell that had started the run in the background ended while the test's child was stopped, which then got SIGHUP. Ending the shell at that moment repeats it | nothing changed |

`TestAPeerThatCallsEveryoneNoticesItsOpenedPort` and `TestLiarsCannotTalkAPeerOutOfBeingReachable`, which had failed earlier, passed 200 of 200 each.

Two margins of `test/ethereum/manual.test.mjs` were measured once, on cores with a load of eight times their number. Nothing was changed.

- Its three waves of new peers waited 141, 173 and 152 s of their 300 for the first peer to be full. That peer had 61% of the bundles after 10 s. The rest seem to be spare copies, which repair slows on busy cores on purpose.
- The limit of 1.5 MB was reached by a log of the bundles' store. Its earlier logs had ended at about 1 MB, and its bundles come to 3.9 MB. That margin rests on the amount of traffic, and not on the machine's speed.

To trace one, log how near each run comes to failing, and fix that distribution. And repeat it on the ordinary runtime too: `test/seeds` shifted one test's timing enough to hide its fault.

A test that fails 1 run in 100 passes nearly every single check. Three of these were older than the work beside which they showed, and came to light only because somebody ran their package again.
