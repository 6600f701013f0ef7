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

## A second check: the changes after 57e77c56

I am a model too, and wrote none of these changes. I read each Go and JavaScript test that lost or changed a line, and the four replaced scripts.

### Looser than before

| test | change | verdict |
| --- | --- | --- |
| `TestAnUnknownHashIsRefusedBeforeItsDeadlineAfterPeersHaveGone` | 4 s became under 8 | The old limit was [the fault](bugs/hash-given-up-after-a-second.md) only near a silent peer. The new one let every search take all its time. **Restored:** in two of the three cases, 6 of 16 refusals must come within 4 s. In 20 runs, 12 or more did. The third case has 2 or 3, too few for a steady bound |
| `TestAGoodCopyOfAFileBringsEveryBlockBack`, and four more tests of a lost manifest or journal | only a retirement must wait, and not every drop | The old rule kept a full peer full for good. **Restored:** with both manifests damaged or away, a store drops all that it can, and the file's return must still bring every block back. 20 runs passed |
| `TestABadSectorBlocksNoBatch` | a bad sector among locators holds its shard after 4 minutes, where it was 100 hours | The same fault. A new test covers the drop at 5 minutes. Unread locators can now be dropped without proof, which is a cost |
| `everyHostHas`, in repair's simulation | in a partition, a full host may be excused among more than 8 hosts | The old check was wrong: a host may free room only if 8 others can hold one of its shards, and the new one asks just that. The old form fails seed 1 of the hours of faults, so it is not restored |
| `TestAMirrorThatIsTheLastCopyIsRescued` | it draws again if the deaths would destroy another shard | The old draw was wrong: on seed 2 it fails for shard 141, which keeps no holder that counts. Seeds and limits are the same |
| `TestAProgramThatReadsSlowlyFromAFastLineGetsItsWholeAnswer` | its server's window is 16, and not 1 | 16 is a gateway's, and the test is no longer expected to fail. A server with further methods has 1: it does not get the fix, and no test shows that now |
| `TestALongBlockWithPlentyOfCopiesHoldsUpNoLastCopy`, itself new | the pull comes after 45 s, and not 25. One holder is slow, and the block has 3 MB for 10 | The old set-up did not always give the block plenty of copies. The new one fails without displacement, but allows a whole rescue's time. With 25 s it passed the 15 runs that I had time for. Its author says that deaths can take longer to notice, so it is not restored |

`guards/many_keys_none_answered.py` was deleted as fixed while it still showed its bug. It is back, unchanged, as an expected failure. I did not run the other deleted scripts.

### As strict

| test | verdict |
| --- | --- |
| `TestEvidenceOfStateHasOneSpelling`, `TestCheckFailsOnBlocksLostAtTheLowEndButNotOnALateStart` | Each asserted the fault, and now checks both answers |
| `TestTicksComeOftenAndCanEndARun` | 10 MB became 3, since transient storage takes less. A new test compares the meter with the heap |
| `TestLostPagesCostCallsAndNoIndexIsRefused` | The bound is the same. It now rests on a model in which a search ends after 8 lacking holders |
| `TestEachPageAndTileIsDueInTheShardOfItsKey` | Two tests share its checks. Shards are checked for two later ranges, in place of the first 70,000 blocks |
| `dashboard.test.mjs` | As exact about the new words |
| `gateway/late_refusals.py` | The expected failure has twice the load, since the old load passes |
| `TestNothingIsSettledWithoutAPeerWhoseLineOverflows` | It was made an ordinary test, and is an expected failure again, with the same checks |
| the rest | Helpers, names or arguments changed, checks were added, or an expected failure must now pass |

### The replaced scripts

Their old set-ups no longer worked. I ran the new ones against the program of 6f055cd, which has their bugs, without `--no-index`, which it lacks.

| script | verdict | with the old program |
| --- | --- | --- |
| `tools/restored_node_reorgs_signed_blocks.py` | Stricter: it also compares with the block that was signed | showed the bug in its one run |
| `tools/attester_on_stalled_disk.py` | Stricter: both attesters must report | the same |
| `FILE=code writes/drop_frees_used_code.py` | The same checks. The drop may come after the errors, but must come | the same: 92 of 183 blocks were lost |
| `FAULT=damage tools/unprovable_copies_count.py` | The same checks | showed the bug in 2 runs of 3 |
| `tools/unprovable_copies_count.py` | The same checks, but **weaker in effect:** its author saw the seven fetch their hashes before the retirement, so it no longer tries the proof | no verdict in 2 runs: the pin was not renewed |

## A third check: the changes after e39597dc

I am a model, and wrote none of these changes. I read each test that lost or changed a line, and ran the old forms of the first five below on the new code.

| test | verdict |
| --- | --- |
| `TestACommandThatEndsWithEachTraceComesToThreeLegs` | **Looser:** the command has now met the holder. The old form needed certificates, and takes five legs. It is kept as an expected failure |
| `TestUnknownHashesLeaveABatchHalfOfItsPlaces` | It fails, and was wrong: it made searches give up on a silent holder with time left. Its successor checks the aim, with 70 hashes for 16, but is **looser** in time. **Restored:** each unknown hash must be refused |
| the deniers' seed 67, in repair's simulation | It leaves three honest hosts, so five copies were a wrong demand. **Restored** as a test of its own: all three must have the items in the same 45 s |
| `TestWithoutAnIndexStateIsAnsweredWhereAWitnessProvesIt` | **Restored:** its read of a miner's balance still passes. That is one block: no test shows that `cast run` now needs an index |
| the two tests `AmidConstantFaults` | A plan's pause went from 4 s to 1. The old one only made a pending plan deaf to news. The new one delays every plan, by the real bound. Both forms pass, with the same seeds and limits |
| the tests of certificates | They went with their code. One also covered the limit on bad signatures, which stays. **Restored** for warrants: it fails without the limit |
| `TestRoomCannotUseUpTheInodes` | It asserted the fault. Its two successors check the reserve, and the store's use of it |
| `FuzzSummary`, `FuzzRequests` | They were wrong about fields that the protocol ignores. Every other byte is still compared |
| `attesters/devnet_restore.py` | **Looser:** the devnet may refuse to start, if it advises an empty folder, and the script then does what its control does. Any wrong answer still fails it. A refusal is a right outcome, so it stays |
| `tools/unprovable_blocks_pass.py` | Stricter than the tester's: the check must exit with 4 if blocks are refused, and with 0 if none is. Both forms passed one run, and named the 41 lost blocks |
| `older/router_renewal_conflict.py` | Its wait needed the fault. It now also fails on a second port or a closed one |
| the rest | As strict. `--no-index` is given where no index was placed, and `TestInventedNamesKeepNoTruePeerFromCounting` reaches the same state by more lies |

I judged the other scripts and the drills only by reading.
