# Review of spare-time repair

The reviewer is a model that did not write [the change](spare-time-repair.md).

## Found and fixed

- [A new devnet took minutes to count its copies](bugs/first-audits-wait-for-spare-time.md).
- [Damage between two polls left a last copy alone for five minutes](bugs/damage-between-two-polls.md).

## Attempts to leave a last copy alone

In the simulation, on full cores during a backfill, an item was written to five holders, and a second later four lost it. Each row is 16 seeds in an old network and 16 in a new one, after the fixes.

| the four | seconds until five hosts have it |
| --- | --- |
| die | 6 to 14 |
| die while the last holder restarts | 7 to 14 |
| restart with empty disks | 3 to 6 |
| find it damaged | 1 to 3 |
| restart with disks that are rolled back | 2 to 48 |

The last row passes the 45 s of a rescue in 4 runs of 32. No summary had shown the item, so only the four can tell, and a restarted peer first waits up to 45 s for its partners.
It is listed under `late-rescue`. A last holder that was cut off for 90 s while the four died was copied from in time, in all 8 runs.

On real processes, `deaths_before_first_poll.py` showed no fault in 6 runs, with five hosts after 10 to 14 s. One more run gave no verdict, as did its control:
the region of 16 soon puts every bundle on all twelve peers, so only a kill during the first writes leaves a last copy.

A partner that a shard needs, and whose audits all end paused, is audited again in the next plan. A real audit is paused only after it has gone unanswered or run late, and a partner has one at a time.
So the rate of one a second, seen in a test whose audits end at once, should not arise. That is from reading the code, and nothing was changed.

## The changed tests

| test | verdict |
| --- | --- |
| `TestWhatABridgeLeavesOnFiveBusyHostsGetsEight` | Unchanged, so 8 copies by the old deadline are still tested |
| `TestOverloadedPeersKeepToTheirShareInABackfill`, `TestPeersThatABridgePassesOverKeepToTheirShare` | "Pulls nothing" became "pulls no more than the least share", for each peer. That is the new rule. The first still checks a rescue's time |
| `TestRepairDoesNotRaceABackfill` | Looser: 2% may be pulled, and the case of a bridge that lags by a minute is gone, since a gap of that age is now repair's. `TestRepairDoesLittleOfALongOverloadedBackfill`, unchanged, covers a lag of 3 minutes on full cores |
| `TestABackfillIsLeftToTheBridge` | Looser: its 2% now counts only pulls by a shard's nearest eight. It is as strict for those |
| `TestAPeerCatchesUpOnManySmallShardsAtOnce` | The 40 s stay where there is time to spare. A busy peer must reach the whole least share |
| the planner's tables on loads and leisure | The mode is gone. The rows on losses have counterparts in `loss_test.go` |
| `TestALongBlockIsRescuedFromAHolderThatTakesNoBookmarks` | Deleted with the code for programs that take none |
| `deaths_before_first_poll.py` | Its set-up has a lone bridge in place of partners. Its verdict, five hosts within 90 s, is unchanged |

On full cores, `TestAnOverloadedBackfillPutsOffNoRescue` tests the rescue, and `TestOnFullCoresEveryGapShrinksAtHalfTheLeastShareOrMore` the least rate.
That a load ends is shown only by runs of `load_on_full_cores.py`. The suite tests the bound on what repair takes.
