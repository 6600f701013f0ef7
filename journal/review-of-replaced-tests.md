# A review of the tests that were replaced

A model that wrote none of the changes made these verdicts. It read every hunk that takes a line out of a test, a drill, the lab or CI from `6f055cd` to `fd4fdef`,
the history of some tests that were added and then changed in that time, and those that [an earlier review](review.md) left looser.
A verdict with no count or outcome beside it is from reading alone. No drill or script was run.

## Eased, and now strict again

| test | how it was eased | now |
| --- | --- | --- |
| `TestEveryScarceShardIsRescuedInTime` | Any seed got more time if its lines needed over 15 s | Only the four late seeds do. The others meet the old limit |
| `TestTheSmallSideOfAPartitionMakesTwoCopiesThenFiveAndThenAll` | Its last count was at 60 s, not 100 | It counts at 100 s too, though against 7 copies a shard, not 3: see below |
| `TestAbandonedFetchesLeaveNothing` | It ignores idle workers | `TestABurstLeavesTwoIdleWorkers` counts them. It passed 60 runs of 60, and fails with their limit removed |
| `TestLongBodiesShareBoundedRoom` | It counted at 0.4 s, not 1 s | At 1 s it bounds the heap, since refused bodies are read and thrown away. That allows 32 KiB more a connection, for buffers. It passed 60 of 60 |
| quiet journals, in `blackbox` | It passed with `Tidy` off | `TestAQuietPeerEmptiesItsJournalBetweenScrubs` passed 60 of 60, and fails with `Tidy` off. The documented 1 MiB may still stay |
| `TestAPullGoesOnInsideABlock` (3b9681a) | The newcomer joins two minutes later | `TestANewcomerJustAfterALongLoadIsFilledInAMinute` has no pause, and half as many locators again, since the old form passed 33 runs of 33. It got no item in a minute until [a fix](bugs/late-newcomer.md) |
| `heavyGateway`, in `TestPausedReadersHoldNobodyUp` | Replays are kept out of the budget, though an archive node pays for them | `TestPausedReadersOfAnArchiveNodeHoldNobodyUp` charges them. It took 1.4 to 2.4 s against 1 in 8 runs of 60, and the eased form failed 2 of 305. It has since left the `open` tag unchanged |
| `rescue -public` (a80f44f) | Mirrors count as copies, since a folder does not tell them apart | `status` rules them out (7f065ce), as the second review describes |
| `flood` | Only a third of the greedy readers had to last, since a batch could give up | All must (ff3d9db) |

## Eased, and the strict form fails

Each strict form is under the `open` tag. The eased one stays, to guard what does hold.

| test | how it was eased | its strict form | which gave |
| --- | --- | --- | --- |
| `TestAnAttesterRestoredFromABackupSignsNoSecondHistory` | It restores files, and no longer the whole disk. The guarantees now assume no such rollback | `TestAnAttesterRestoredFromASnapshotSignsNoSecondHistory` | two signed histories |
| `TestEveryScarceShardIsRescuedInTime` | More time on the four late seeds | `TestHeavyShardsNeedLineTimeOnlyForLastCopies` | 2 to 4 copies at the old limit |
| `TestTricklersDoNotHoldUpASlowLastHolder` | 5 s more for each trickler | `TestTricklersAddNoTimeToARescue` | 2 seeds of 16 late, one of them still with one copy |
| `TestAPeerBehindARouterIsNoCopy` | Peers that think themselves reachable may count | `TestAPeerBehindARouterIsNoCopyEvenFromBesideAPeer` | 3 failures in 626 runs |
| `TestOtherHostsCannotKeepAHolderFromAClient` | The auditing peers are killed. Its new bound on the long read is stricter | `TestAuditsDoNotSlowAClientOfABusyHolder` | 0.64 s against 0.5, in its third run |
| `TestNewKeysBuyALiarFewLies` | Its searches got a deadline. The test of a liar that waits allows 16 lies in three days, where the first release allowed 11 | `TestAppealsBuyALiarNoMoreThanElevenLies` | 15 |
| *liars*, in `blackbox` | One ping to a banned peer is allowed | `TestABannedPeerIsSentNothing` | 65 bytes |
| `TestTheSmallSideOfAPartitionCopiesLittle`, and its twin | The old bound holds at 30 s, not 75 or 100. It [conflicts with the rescue after a mass death](bugs/rescue-after-a-mass-death.md) | `TestTheSmallSideOfALongPartitionAtMostDoubles` | 3.8 times the items. The twin's old form failed on one seed of two, and was not kept as well |
| `TestARestartOfEveryPeerCopiesNothing` | New mirrors are allowed | `TestARestartOfEveryPeerMovesNoMirror` | 19 mirrored items, in 1 run of 23 |
| `TestAListedSizeBuysNoTime`, `TestASlowHolderOfALongPartIsACopy` | The second tries a census, and replaced a test of repair's audit | `TestAnHonestSlowHolderOfALongPartPassesItsAudit` | the honest holder fails |
| `TestAnItemThatNobodySendsHoldsUpNoOther` (f899141) | Its check of copies is the same, and it is stricter over ten minutes. But all of those listings may come in the first two | `TestAWithheldItemCostsFewListingsEarlyOn` | 35 against 32, in 1 run of 30 |

## As strict

| test | why |
| --- | --- |
| `TestDemandForNothingSetsOffNoChainOfSearches` | Only peers can now start those searches, so peers ask. The limits are the same, and a new test covers strangers |
| the tests of padding, `TestRequestsThatWaitedInTheSocketAreShed` | A lapsed token reaches the same paths, under the same limits. That a first call now takes two round trips is [a recorded cost](bugs/padding-to-a-third-address.md), with its own test |
| the planted `no-ban` | The same two calls, with their new arguments |
| `TestAPeerWithVeryManyShardsRetires` | The retirement must still outlast 6 minutes and end in 15. The old load now retires in under 2, and fails only that guard |
| `TestLostLocatorsAreSeenThoughMostShardsAreEmpty` (8314ee4) | It wants the same lost shards. A chain that stands still is rightly stale |
| `TestANodeReplacesNoOtherNetworksRootFile`, `TestAReleasedJournalOpensAndATornOneIsInDoubt` | Each removes a new file, to reach the same state as before |
| `TestARemoteGivesUpOnSilenceAndNeverOnProgress` | The same pauses. It skips only a check that ten zeros are a checkpoint |
| `heavyGateway`, in its other three tests | Answers have the same memory as before. With the replay charged too, a receipt of 20 MB no longer fits in 12 MiB |
| `fragment`, in `e2e` | It wants equality, where a suffix was enough |
| `TestTheSlackOfTimersIsSetOnlyOnce` | The switching that the old test tried was the fault |
| the world of `fetch/plan` | Each new behaviour is off in the old tests |
| `TestATraceIsTheSameWithNoTemporaryFolder` | It wants the right trace, where it wanted an error |
| `TestAPeerWithBothFamiliesTakesIPv4IfItIsReachableThere` | The added address keeps the filtered peer trying IPv4 |
| 923f15a | A partition still ends at its planned time, and waits only for the last to heal. A late heal shortens it by that much, where it used to flush its routes |
| 9f4d06c | It waits in the set-up, before any fault |
| 7244504 | A changed byte is now always a lie. Cuts and omissions are the same |
| 497accd | It changed the product, and no test |
| `upgrade`, for a chain of the second release | Bans are tried on twice the blocks. The move to secret keys is skipped only for a chain that has them |
| the script of a sweep under read errors | The errors last until a drop, or for 200 s. A peer that has held its drops back must drop afterwards, and the checks are the same |
| the script of an attester on a stalled disk | Its folders are made in place, and not moved |
| `locators` (db3298c, 2668740, 0458a19) | Junk peers have items and are asked. It ends early only after a failure |
| `rescue`, `signers`, the dashboard's count | They had been made strict again |
| `TestTheDeadDoNotHideThatEveryoneElseIsBanned`, `TestAnUnreadableIdentityIsNotReplaced`, `TestATornLastLineIsDropped`, `TestABadSectorBlocksNoBatch`, and the tests of a smaller capacity, of a node's root file and of rebuilt locators | The old forms asked for behaviour that a fix removed on purpose. The new ones pin what replaced it |
| the simulation's checks of proofs | They still excuse only faults since a holder's proof, whose age is now bounded |
| the tests of `light` on a state folder | They wait for the disk, as the client used to. A stalled folder has its own test |

The strict forms of five more were there already. `TestGuidesCannotStrikeTheSilentFromAFreshTable` and `TestAHostWithNoTokenTakesNoMoreThanItsShareOfPlaces` are ordinary tests.
`TestLiarsDelayNoPeersReachPastHalfAMinute` is expected to fail. So were `TestAFewPeersFindARouterInAMinute` and `TestAStoredBlockIsServedAsSoonAsAnOverloadEnds`, which the second review covers.
The remaining changes follow a new name, signature or format, or are stricter.

## A second review, from `d6e02e8` on

Another model, which also wrote none of the changes, read the later ones in the same way. It ran no drill or script either.

### Eased

| test | how it was eased | now |
| --- | --- | --- |
| `TestEveryScarceShardIsRescuedInTime` (64d4831) | A fix changed the random draws, two of the new ones failed, and the old ones were pinned. All eight pins are what `d6e02e8` draws, so nothing old is lost. But no test kept the two failures | `TestHeavyShardsNeedLineTimeOnlyForLastCopies`, under the `open` tag, has both. Seed 3 takes 57 s against 51, and seed 14 takes 73 s against 71. At `d6e02e8` they take 57 and 79 s, so the fix is not the cause |
| the simulation's checker (83953b7) | It excuses a partition that leaves under eight hosts. That is right: the old one fails day 1984 for copies that nobody could make. But it compared two counts, so a squatter's copy could stand in for an honest host that had none | Each such host must itself have the shard, and not as a mirror. Day 1984 still passes |
| `TestASwampedNetworkIsAskedLittleAndRefusedEarly` (fc23490) | It rightly no longer wants refusals with nobody asked, and still allows only three calls a second. But its 5 s left out the new wait for a turn, and it no longer checked that a later fetch asks anyone | Both are checked again. It passed 100 runs of 100 |

### As strict

| test | why |
| --- | --- |
| `TestPausedCallersAreDroppedOnlyForThoseWhoWait` (c3a970c) | It must fill its budget exactly. 100 MiB now fits 91 callers, so with the old 84 nobody is dropped and nobody waits. It now has that budget too, and passed 300 of 300 |
| `TestALooseSybilClusterNeverHidesInEveryPlace` (43b9c0e) | Places are no longer just the nearest eight. The seed, the points and the limit of none are the same, and it is still expected to fail. It has its own model of the walk, and the simulation tries the real one |
| `TestAPeerThatServesOnlyAuditorsFailsItsAudit` (43b9c0e) | The same liar. Any error passed it, so it now has an honest control. It passed 60 of 60 |
| `TestAnItemThatOnlyAMirrorHasIsHandedOn`, and its twin (43b9c0e) | The set-up needs two mirrors. The old draw had two, and the new one has one, so it draws again. The limits are the same |
| the planted *too few holders are asked* (43b9c0e) | The same fault, in the changed line |
| the simulation's pulls (080c0f5) | They call the check that the real server now makes |
| `rescue` (7f065ce) | Stricter: the count in the folders and its 45 s stay, and `-public` now has `status` rule out mirrors, which answers its row above. That part takes the product's word, and would miss a shard all of whose holders failed the census |
| `TestACopyStartsAloneOnlyOnItsOwnersSecondWord`, `TestARestoredNodeGoesByItsMark` (f176124) | Each wants one more refusal, and then the old outcome. That such a copy no longer starts unaided is the fix |
| `TestNoRestoreOfANodeGoesUnnoticed` (f176124) | Its stale word is now the one that clears both refusals. With the old word, the second refusal would have hidden a miss by the first. It has a fifth kind of restore |
| `TestARestartedNodeTakesNoTransactionBeforeItsQuorum` (5633b06) | It checks the first start too |
| `TestManyShardsAreIndexedWithFewFsyncsAndSurviveAPowerLoss` (ffa3b4b) | Its 16 bits, load and checks are now `TestShardsOfAnItemOrTwoGetNoIndexes`. With 13 bits it must still put 1,000 indexes through a power loss |
| `TestAFewPeersFindARouterInAMinute` (3b4ece2) | `TestAFewPeersSufficeToFindARouter` has its minute again, for one run and not twenty |
| the checks of bans in `blackbox` (2b21b2e) | They read more clients' folders, and fail if they find no ban |
| `TestASearchWaitsUntilTheProcessorKeepsUp` (24d5140) | It had wanted a refusal with no search in hand, which was [a fault](bugs/cached-reads-starve-fetches.md). It now forbids that, and wants the same refusal with 100 in hand |
| the listing of receipts in `blackbox` (2d2f189) | It goes to a file, so the check's own reading no longer counts in its minute. The minute and the comparison are the same |
| the `late-refusals` script in `open.txt` | It has twice the load |

Five more tests left the `open` tag with their limits and loads unchanged: `TestOneSlowPeerDoesNotStopABackfill`, `TestALongBlockIsStoredOnPeersWithSlowLines`, `TestTriesAddUpForAMiddlingAmountOfCode`,
`TestAStoredBlockIsServedAsSoonAsAnOverloadEnds` and `TestPausedReadersOfAnArchiveNodeHoldNobodyUp`.

Two drills left `open.txt` unchanged, but a pass of either shows little. The seed of `faults -mode half` passed once, and that of `faults -mode tight` had passed twice before its fix too.
`faults -mode backfill` left it too, though its last run [failed for other reasons](bugs/receipts-slow.md), which were not traced.
A simulated day that once failed is another day after any change to the planner, and may no longer meet its fault.

## A third review, from `6b267fa` on

A third model, which wrote none of the changes, read every hunk that takes a line out of a test, a script or a drill.

### Eased

| test | how it was eased | now |
| --- | --- | --- |
| the simulation's checker (473691d) | In a partition it excuses a full host that has under eight others in reach. That is right for durable copies, which it may not drop, and the guarantee asks for hosts with room. But it also excused a host that was full of mirrors | Mirrors count as room. The days still pass |
| `TestDeadNetworkEndsALongRange` (2b19083) | Its dead network used to name its newest block, and no longer does. So nothing ends a range early while some peer answers, though the second release stopped at six refusals | Not restored: the old form asks for what [the fix](bugs/lost-block-ends-a-list.md) removed on purpose. `TestARangeGoesOnPastManyLostBlocksWhilePeersAnswer` has the old backend, and wants each refusal reported and the next block traced |
| `settled_on_five.py` (5d6ba6e, 4a85864) | It waits 1,800 s for the bridge, not 420. The wait was raised twice, the second time after runs had overrun 1,000 s | Not restored: the bare bytes need 400 s, so hardly any right bridge could meet 420. The verdict is the same, and the old bridge ended in 62 s. But no test minds that the load takes [over twice its lines' time](bugs/settled-without-slow-peers.md). Not run |

### As strict

| test | why |
| --- | --- |
| `TestManyFullSurvivorsHideNoLostHolders` (c9125b7) | Full peers that die with the holders come back empty, so all 11 are there, where 8 had to be. The review found [a race in its set-up](bugs/outage-hidden.md), and mended it. In that form it fails at `bd2f2e6` with a false denial, and its control passes |
| the planted *a failed proof passes* (7dd95b8) | The same fault, in the changed line. The same test must catch it with the same words |
| `TestASumOfTokensIsRightOrUnknown` (5fed2c3) | One case wanted no line, which was [the fault](bugs/unmatched-withdrawal-vanishes.md), and now wants exactly "unknown". No case that wanted a sum has changed. It fails at `bd2f2e6` |
| `flood` (ff3d9db) | Stricter: 24 readers must last, not 8. It passed on seed 588264212 |
| `TestSignedLooksPastAPeerThatHasJustStarted` (f045b49) | The same check, and now a limit of 7 s |
| a faulty peer's room, in the simulation (758c332) | It is negative over the capacity, as a real peer's is |

Four tests left the `open` tag with their steps and limits unchanged: `TestTheFolderThatAMoveLeavesBehindSignsNoSecondHistory`, `TestTheTriesOfTwoStaggeredCallersAddUp`,
`TestASettledNewcomerHidesNoLostHolders` and `TestANewcomerJustAfterALongLoadIsFilledInAMinute`. The first passes only because both folders are on one machine, and its twin for two machines is open.
The remaining changes follow a new signature, or add cases.

## A fourth review: refusals, keys, the pin, the gateway and `status`

A model that wrote none of these changes read their replaced and deleted tests, from `ba63e99` to `24c8011f`, and tried the fixes on real processes. It did not review the store, retirement or placement.

### Eased

| test | how it was eased | now |
| --- | --- | --- |
| the tests that an unknown hash is denied after an outage, or after eight retirements | They were deleted with the rules on who may deny. But they were also the only ones to show that real peers end such a search before its deadline | `TestAnUnknownHashIsRefusedEarlyAfterPeersHaveGone` has three of those cases, and a limit of 4 s |
| the reproduction of a restored node's reorg | It restarted the node with `--blocks` at the signed size, which puts the signed blocks out of the reorg's reach | It first tries the reorg at the backup's own length. The node refuses that |
| `TestNoSyncedByteIsLostUnnoticed` | A journal that lacks only whole lines of growth opens | Left. A copy of a growing file looks the same, those blocks follow from the seed, and the node takes no change until it has grown back to what is signed |
| `TestPeersServeAndRepairUnderAPinThatNoneOfThemHasReached`, and its twin for a lost epoch | They read under the first pin | Left: the new rule demands it. The old form is the known issue `missing-link` |

### As strict

| test | why |
| --- | --- |
| `not_found` to `unavailable`, in the client, gateway, devnet and outside checks | The same steps and limits. The lab and the judge now fail on any `not_found`, in a partition too |
| proofs and evidence under a newer pin | A link is allowed only where the pin is newer than the proof, and must then give the same header |
| the node's restores, marks and words | The five ways of restoring stay, and must get no second history signed. The rest tested deleted code |
| the move of keys | It uses folders that the releases wrote |
| the gateway's miner, logs past the tip, and the page | Each asks more: both URLs, and real keys and clicks |
| `TestAPeerBehindARouterIsNoCopy` | Its excuse is gone |

### What was tried

| trial | outcome |
| --- | --- |
| 10 peers and 169 blocks of each of the three releases, upgraded by the changelog's steps, with no bridge | Every block equals the old node's trace, under the old root file and a renewed one. Old evidence verifies |
| `move-keys` killed at each write, sync, rename and removal, and run again | The same four keys in each of 53 to 58 cases a release |
| a devnet's folder of each release: its first starts killed, and the folder then copied | The same root file. All 149 blocks trace, and a new transaction does |
| a fork by the same keys, against six pins that contradict it, with a new state folder and the fork's | 48 refusals of 48 |
| `pin` with no peers, with peers of the third release that lack the hashes, with no node, and with another network's | It fails, and the file is unchanged |
| `pin` while every holder is away, and then a kill of all keepers | Evidence verifies by a link, and the holders serve 1 s after their return |
| 1,629 calls for blocks, state and logs, at three paths of a gateway | Each equals the node's answer, or is refused |
| a node whose root file is removed | [It wrote a pin with no link](bugs/removed-root-file-moved-the-pin.md). Fixed |
| a port that closes after a stranger's visit, simulated | [The check passed for good](bugs/visit-believed-for-good.md). Now for 30 minutes, which is a known issue |

The first runs shared a saturated disk. In two of them the last step, a bridge after the upgrade, settled nothing within 400 s. That was not traced; with the folders in memory it took 5 s.

By reading: attesters from `move-keys` begin with no history. The manual said to run it again on a restored backup, and four such attesters would sign a second history. It now says to delete the key files, as does the node's refusal.
A first move on a backup is still not noticed.

Little in the code for the pin was needless: one wrapper went. The request for a link and the read of the block's head [each cover what the other cannot](two-histories.md#getting-the-link).

## A review of late changes

By a model that wrote none of them. The verdicts are from reading alone.

| change | verdict |
| --- | --- |
| `TestALastHolderIsReadThoughALiarHasBorrowedItsAddressOrItsID` (e7f699b) | As strict. It tries again only after a good read from a new holder, which it then bans. Each case must end at the last holder within 10 s |
| `TestHoldersAreThoseThatProveIt` (34f4d7b) | As strict. No swept holder may be missing, and an added one must be honest and have the item |
| `TestANewcomerWaitsTwoHoursToMirrorAndFillsBeforeItOffers` (04effbf) | Stricter: the same times, the top level, and some mirrors. Its slack of one in 15 is in a check that the old test lacked. The newcomer is now always at the smallest site |
| fresh samples (f8c648f) | Sound. A sample can only take a signer away, so no lot counts that was not in the sampled set. Cheating on under half of a set is left, as its author says |
| the echo's refund (41ac7d8) | Sound. An echo refunds once. In its 10 s a sixth of a flight is forgiven, so the bound is about 4.2 flights, and not 4 |
| `takeBackTimeouts` (83b95b4, db77a61) | A liar cannot set it off by how it answers an audit, and it clears no lie and no failed read. It has two weak points, below |

- A partner whose late audits are taken back has no strike and no excuse. So it counts as sound until its routine turn, at one partner in 90 s, unless another accuses it. It should be audited again at once.
- An overload is the median lateness of peers, and not of hosts. An owner that has most of a peer's watched identities could delay its pongs, and no timeout would then be a strike.

The two scripts on a peer that counts its own host twice, which had not ended on a starved machine, both pass unchanged at `99f3156b` on ten cores of their own: one run each, of 83 and 202 s.
The fix for invented names has still run only in simulation.

## A review from `99f3156b` on: repair, the index and state

By a model that wrote none of the changes. It read the diff of every test, checker and test script that existed at that commit. "Ran" marks what it also ran.

### The days that once lost items

`TestDaysThatOnceLostItems` allowed no loss on five seeds. After it failed, it excused a loss within a batch, 22 s, and twice the time of the last holder's line.

**The old test was wrong.** On day 1984 a holder on 100 kbit/s is left alone with four shards, for which its line needs 440 s. It fails after about 425 s, and 30 items are lost.
But for one batch that it took on before the deaths showed, it sent each item once, to a sound peer, with no pause. No repair could do better. Day 1905 now loses nothing.

**Neither form guards against the fault that the seeds were kept for.** A planted fault draws the days afresh, as any change does:

| planted | items lost on the five days | no loss allowed | judged by the line | `TestASlowLastHolderSendsEachItemOnce`, 9 seeds |
| --- | --- | --- | --- | --- |
| nothing | 30 | **fails** | passes | passes |
| day 1905's fault: the peer that is being served gives way to empty recruits | 0 | passes | passes | 1 fails; 2 of 41 |
| the line serves pulls of any rank | 0 | passes | passes | 4 fail |
| an unsound puller may take a long batch | 30 | fails, as with nothing | passes | passes |

So `TestAPeerThatALastCopyIsComingToIsNotDisplaced` now tests that rule directly, and is the only test of the planner's that fails with the fault planted. The slow holder's test gains seed 26. No other test was run on the last plant.

**Twice the line's time was more than the guarantee allows, and is gone.** It was put down to a liar, but hid a fault of the judge: one of the four shards was a mirror at the moment of the deaths, so it had "no copies" and was left out of the line's time.
The judge now counts such shards, and allows the line's time once. All five days pass.

### Invalid answers to requests for state

The lab counted an invalid reply as detected if its sender was banned at any later time, and a well-framed false piece of a proof broke no promise at all.

- On a simulated clock the ban must now come at the same instant, and on a real one within a request's deadline. In six simulated runs all 145 were detected.
- A false piece whose sender is never dropped is now a broken promise. With a third of the peers lying about pieces alone, all 145 senders were dropped in two runs. With the audit's blame planted out, 8 of 88 were not, and the report says so.
- Any ban of that sender counts, even for another lie. And `small/state` meets few false pieces, 2 in four runs, since its liars are mostly banned for something cruder first. `TestNoChangedByteChangesAValueAndEachFalsePieceIsBlamed` is the exact test.
- A well-framed false row of the index is still only counted.

### Eased

| test | what was lost | now |
| --- | --- | --- |
| `TestAGapIsFilledDuringABackfillThoughNobodyDies` | Its replacement waits for a death or the backfill's end, and the guarantee was narrowed to match. Ran: the old form fails on both seeds, with 5 copies after 5 minutes | Restored as an open test, `backfill-gaps` |
| `TestCallingEveryBlockFreshHidesNoOldItem` | It went with the record of arrivals. One partner that says it is filling now prolongs a load, for as long again as that lasted, and `TestWhenALoadIsOver` expects so | **Looser.** It prolongs the same gap |
| `staggered_restart_copies.py` | Its replacement has 100 peers back within 30 s, and the fault showed with 22 in 38 s. Ran: even with those numbers the simulation passes at `99f3156b`, which had the fault | The script is restored, and must pass. It was not run again. CI does not run it, as before |
| `TestStateDoesNotWaitForANextBlockThatNeverComes` | Only the opposite race was still tested | Restored unchanged, and passes |
| `TestStateLeavesTheLineToANextBlockThatIsComing` | Its function is gone. No replacement counts the fetches of a read | **Looser** |
| the lab's `packet_late_p99_ms` | A late read no longer counts while the packet's modelled delay is still running | Right, since the packet is then delivered on time. But its lateness and latencies on busy machines cannot be compared with those of earlier labs |

### As strict

| change | why |
| --- | --- |
| the receipts of the `faults` drill | The parser learns the lengths of two new kinds of key. Each bundle and locator needs the signers that it did. Neither this drill nor the next asks for five signers of a page or a tile |
| the `signers` drill | Its pattern matches the files that it did before pages existed |
| the overload tests of transport and fetch, and membership's | Only additions |
| the bridge's model | Its partners call more peers lagging, and answer referrals. Ran: `TestABridgesWorkDoesNotGrowWithTheNetwork` and the new test of offers pass with the old opinions too |
| three late rescues and `TestAPartitionOfHalfAMinuteCopiesNothing`, no longer open | Moved word for word. Ran: they pass |
| `TestHeavyShardsNeedLineTimeOnlyForLastCopies`, `TestAnOverloadIsTakenForNoDeathOrPartition` | The same limits. Only a set-up that would destroy a shard outright is avoided |
| the planner's tables | Locators are counted exactly, and a death or a return ends the wait for a bridge sooner |
| the checks of `Covered`, `Coarsen` and the other two of arrivals | Their code is gone |
| state at the gateway, in `surface` and in the clients' tests | The archive's value is required where a refusal was. `unsupported` and an unknown format of evidence are still tested |
| a byte changed anywhere in a reply | The same offsets and assertions, in another order |
| the store's fixture, the index's liars, `lighttest` | More kinds of item, and the same lies and one more |

### Later changes, to `af78afe4`

By reading alone.

| change | verdict |
| --- | --- |
| `TestAPatientHostIsServedOnAFullLine` (50afd7f9) | Its five reads that wait are now of a block that is not hot, since a hot item's may no longer wait. **Looser** than when those reads were added, and as strict as at `99f3156b` |
| the clients' tests wait for `publishState` (af78afe4) | The old set-up was wrong: it read state before the blocks and their index were stored, when a refusal is right. No assertion or deadline changed |

## The bound on calls to a silent gateway

By a model that wrote neither the test nor its changes.

`TestPollsKeepFewCallsOpenToASilentGateway` **was eased.** It came with a bound of 3 open calls (ec68c596). Twelve minutes later a commit that changed nothing else raised that to 5 (a112f111), with no claim that the test was wrong.
The new bound had a reason, a browser's six connections, but it leaves one of those for all other reads. Then the sharing of calls was undone, since a poll could get a stale checkpoint, and the test became an open one (1889d5dc).
That move was right: the fault is in the known issues, as `late-calls`. The open test has the bound of 3 again. It fails with either bound.

## Two tests that failed now and then

By a model that wrote neither the tests nor their changes.

| change | verdict |
| --- | --- |
| `awaitMirrors` waits in `awaitFilled` (af872251) | **The old set-up was wrong, and the new one is stricter in one way and looser in another.** No document says that hints are still after three minutes. A peer may now lack a mirror for 2 minutes, where up to 3 passed. But mirrors that keep moving until the fourth minute now pass, and the cause of the one failure is inferred: no failing run was traced. The assertions of the tests that follow are unchanged. Ran: in 89 set-ups on four of their networks the longest lack was 87 s, the next 76 s, and all ended at three minutes |
| `TestTheDownlinkGoesToTheUrgentAndTheOld` plays 100 rounds (a5bd253a) | **Looser for each round, and stricter as a whole about the order of turns.** Up to 5 rounds may miss the old bound, so a fault that shows in under about 3 rounds of 100 is less likely to be caught than before. The misses are real delays of an urgent call, and the transport was not changed to end them. But no round can be promised on a path that loses packets. Ran: 6 of 2,000 rounds missed, and the urgent call's average is a quarter of the last one's, where a third is allowed. With classes ignored, all 100 rounds miss |

## The wait for a mirror that has just been begun

By a model that did not write the change, though it wrote the set-up before it.

`awaitFilled` now ends only after 10 s with no mirror due. No bound or assertion changed, and it watches for longer, so it is as strict.
