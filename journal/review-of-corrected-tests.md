# A check of the tests that changed with the corrections

I am a model, and wrote none of these changes. I read each test that lost or changed a line between 1290f329 and b7bb6e60.

## Looser than before

| test | change | verdict |
| --- | --- | --- |
| `TestADeadLineOrABusyNetworkMeetsFewCalls` | 25 calls became 48 | The old test was not wrong, but [the rota](a-rota-beside-the-window.md) cannot meet it, so this is a cost of that fix. 46 and 47 are made. **Restored:** at most 25 peers are asked (23 are), which the old bound implied |
| `TestSilenceIsNotAnsweredWithAFlood` | 80 datagrams became 90 | The same cost. 87 or 88 are sent, so there is no room to take back |
| `TestABridgesWorkDoesNotGrowWithTheNetwork` | one bound on calls became two | [Referees](referees.md) need more calls. A usual run may now make about 6,300 for 5,500, and 10,650 for 10,000. The bound on upkeep grew with the run's length, up to an hour. **Restored:** it stops growing at 10 minutes |
| `TestPeersThatFalsifyPiecesAreBannedAndNoOthers` | three clients together must ban three liars, where one had to | The old count was luck: the first client banned only two in 2 of 18 runs. Right answers, and no honest ban, are now checked three times. Nobody has traced why a client bans fewer than it did |
| `TestOneGatewayCannotHoldTheNewestBlockBack` | 100 ms became half the timeout | The old limit was [the fault](bugs/fast-gateway-holds-latest-back.md). The honest gateway is now slower, and there must be no wait when none is silent |
| `FuzzScan` | the last ended line may go | The old rule was [the fault](bugs/resume-over-a-cut-line.md). A line of valid JSON must still stay |
| `TestADuplicateRetires` | it restarts under a new key, and takes either twin | It was expected to fail, and now also counts copies. It acts out the command's restart, and does not run the command |

Two stricter forms of the test of liars did not hold. "Each liar whose answer is read is banned" failed 5 of 18 runs, probably since some lies, such as "I have no page", cannot be proved.
"Four liars in all" passed 26 of 26, but six of those had just four, so it would fail now and then.

## As strict

| test | verdict |
| --- | --- |
| `TestHowLongAPlaceIsKept` | Two rows asserted the fault. Their successors left the small part and the limit of 20 patiences without a row. **Restored:** a row for each |
| `TestWhoOffersItems` | One row asserted the fault, and is reversed. A new row covers the other answer |
| `TestWhatIsLeftToABridge`, `TestAPeerThatALastCopyIsComingToIsNotDisplaced` | Every old row keeps its answer |
| `TestEveryScarceShardIsRescuedInTime` | It draws again only where its set-up panicked. Seeds and limits are the same |
| `TestARestoredNodeCatchesUpWithWhatWasSigned` | It asserted the fault, and now wants the exact signed size |
| `TestPanicFailsOnlyItsOwnCall`, `package.test.mjs`, `range.txt` | They asserted a code or words that were the fault, and are as exact about the new ones |
| `TestADuplicateThatCannotRetireBlamesNobodyElse` | Deleted with the advice that it checked. The advice to a duplicate still has a test |
| `TestAnAbsentPartnerOnlyDelays`, `TestManyPartnersOnUnevenMachines`, `TestAGapIsFilledDuringABackfillThoughNobodyDies` | Stricter: a shorter limit, a new limit, and no longer expected to fail |
| `warrant_test.go`, the worlds of the fetcher and of repair, and the rest | Helpers moved, or fixtures and arguments changed. No check did |

## Repeats

No test failed in the form that is kept.

| runs | tests |
| --- | --- |
| 60 | the dead line, the flood |
| 26 | the liars |
| 20 | the planner's tables, the gateway, `FuzzScan`'s seeds |
| 10 | the bridge's work (2 with the new bound) |
| 8 | the duplicate, the wiped peers |
| 6 | the restored node, the moved keys |
| 3 | `pin.txt`, `range.txt` |
| 1 | the gap, the panic |

I only read `package.test.mjs` and the two tests of partners. The test of scarce shards passed once; I stopped two earlier runs for time.
