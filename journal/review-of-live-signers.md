# A review of live signers, epochs as items, and freshness

The reviewer is a model that did not write these changes: [the roll call and the stocktake](live-signers.md), [epochs as items](epochs-as-items.md), [freshness](freshness.md), and [the census before an old folder retires](bugs/damage-before-an-upgrade.md).

## What was found

| find | outcome |
| --- | --- |
| [Signers that ignore pings stop most blocks](bugs/signers-that-ignore-pings.md) | fixed |
| [Liars can prolong a stocktake](bugs/liars-prolong-a-stocktake.md) | fixed |
| Partners still count dead signers, and the known issue's row had gone | `dead-signers` is back, with `backfill/partners_count_dead_signers.py`. It showed the fault in 3 runs of 5. The same range without partners then brought the block back, in both runs that tried it |
| No test in CI failed if a retiring peer skipped its census, or if `--source` was never compared with the peers | `TestAnUnlistedFolderRetiresOverALostShardOnlyWithAbandon`, and the script `bridge/check.txt` |
| A stocktake audits no count. By the code, five liars among a shard's 16 nearest can hide its loss without having signed | The manual says so. They could as well sign, serve, and delete the data when the bridge has ended |
| `--source` takes a node that is behind, and `--newest` a number that is too low, as vouching for the peers | The manual says so of the node. To refuse one that is behind the peers would fail checks against a replica, and miss a node that was restored with them |

## What was tried

On real processes, once each unless a count is given:

| trial | result |
| --- | --- |
| The lone bridge's script of dead holders, after the fixes | no bug in 3 runs. Its checks are those of the script with partners; only the bridges and the slow line differ |
| Four bridges at once on 14 peers. Their ranges overlap, and one ends with an epoch | all exit with 0 in 6 s, and none warns |
| Three partners over two epochs | both epochs are on 9 hosts |
| 12 peers of the fifth release under a growing chain. Four are killed, and they and the bridge are upgraded | The four folders of version 5 lose no item. Only block 511 waits, and it traces meanwhile. `/health` names the cause. It is stored 16 s after four more are upgraded |
| The last four stay on that release for a minute | Nobody is banned. They cannot read the others' holdings, so they warn of scarce shards, and hold all 16 where the others hold 14. The changelog now says so |
| `pin` with four, and then eight, peers upgraded | It fails in 23 s, with the cause, and then passes in 2 s |
| `status --check --source` against a node | It passes on a whole network, also a growing one and one whose peers have all restarted. It fails if blocks are not stored, and names a URL that is no node |
| `whole_shard_lost_before_an_upgrade.py` | The peer waits, and `--abandon` lists block 60 |

In simulation, `pin` among 8 peers ends whatever they do. If 3 stall over offers it passes in 33 s, and if 4 or all do it fails within 72 s. If they always say "busy", either takes about 3 minutes, in silence.

**Upgrading bridges first is acceptable.** It holds back one block in 512, which is served all the same, and it ends by itself. Counting that block without its epoch would need a second list of what is owed.

## The changed tests

| test | verdict |
| --- | --- |
| `TestNothingIsSettledOnSignersThatHaveDiedUnnoticed` | Stricter. It keeps the check of receipts where repair cannot do the work first, and adds one of the disks |
| `TestALotIsNotSettledOnSignersThatAreKnownToBeDead` | As strict. Only its count of cases that arose has changed, since void receipts leave the lot |
| `TestAnIndexThatIsWhollyLostFailsTheCheck`, `TestAReleasedFileOfAnEarlierPauseAgesNoCheckpoint`, and the two drills | As strict. They name the chain's length after a restart of every peer, and are then also held to it |
| `TestAHolderServesUnderANewerPinThoughNobodyHasTheLink` | It asked for [the impossible](epochs-as-items.md#what-is-impossible), and the proof holds. Its successor makes the same checks with one copy of the epoch |
| `TestAStrangerMakesAPeerKeepOnlyTrueEpochsSinceItsPin` | Rightly deleted with its request. `TestAnEpochVerifiesOnlyWholeAndUnderItsOwnKeyAndBlock` refuses false epochs. A stranger can now offer true ones from before the pin, as any item |
| `TestEachLostItemFailsTheCheckUntilABridgeHasRun` | As strict. It must remove the epoch's item too, or nothing is lost |
| The tests of `pin` | As strict. The one whose node goes away now grows the chain, so that there are hashes to read |
| `TestACheckOfRestoredPeersCannotTellUntilABridgeHasRun` | A restart of all now gives "cannot tell", as designed. It adds a check with the chain's length at each step |
| `TestAPeerThatNamesNoNetworkIsNotCounted` | Stricter |
| `TestLostBundlesAreInDoubtWithoutTheirLocators`, and the test of a wholly lost shard | Their successors tested the census and the store apart, and the store's test gave itself the answer. The new test joins them, and fails without the census |
