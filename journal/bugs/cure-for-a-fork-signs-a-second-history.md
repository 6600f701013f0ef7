# The manual's cure for two against two got a second history signed

**Found by** a tester, which is a model, on real processes. With attester 4 down, the others signed a user's transaction. The node and attester 1 were then restored from an older backup.
Two attesters refused, so one of them got an empty folder, as the manual says. A quorum signed another block 169, and the gateway and the node disagreed.

**Causes.** Either fix alone ends the case in which all attesters run this release.

| cause | fix |
| --- | --- |
| [The roll call](../roll-call.md) took a restored attester's history for whole, though it may have signed the very checkpoint that the chain lacks | An attester says that it has forgotten, from a restore or an `init --key` until its history has a checkpoint that a node has given since. Such a one does not vouch for the chain to an empty one |
| On an idle chain, a vote was held for 20 s even if its checkpoint formed, so no attester had that to show | The node answers as soon as a new checkpoint forms |

My first version ended that at any proposal. A new tester (a model) had a node with no folder lead an emptied attester along a chain that no quorum had signed, and got the second history again: `TestAChainThatNoQuorumSignedMakesNoAttesterWhole`.

A further tester (a model) found two faults in the second version:

- It asked for the node's newest checkpoint before each round, which the slowest attester never has. That one stayed marked, and the cure for a true fork left the chain stopped. The mark now also ends as the blocks are checked: `TestAnEmptiedAttesterIsWholeAsSoonAsItHasCheckedASignedHistory`.
- Two emptied attesters that were led along such a chain made up a quorum. They now count as empty until they reach a checkpoint: `TestAChainThatNoQuorumSignedLeavesEmptiedAttestersAsGoodAsEmpty`.

A third tester (a model) found that this marked new keys too. A network's first signers then counted as empty until they had fetched a checkpoint, and a restart in that time stopped the chain until the fourth attester ran. Now plain `init` leaves no mark: `TestAttestersWithNewKeysHaveForgottenNothing`.

**Rejected.** Never counting a restored attester toward the quorum. After all four have moved to new machines on an idle chain, a restart of the node with one of them down would stop the chain.

**Tests.** `TestARestoredAttesterDoesNotVouchForAChainToAnEmptiedOne` and `TestTheSignersOfACheckpointKeepItAtOnceOnAnIdleChain` fail without the fix. `TestARestoredAttesterVouchesAgainOnceItHasCaughtUp` is their control. The tester's script passes, also with the refusing attesters on the fourth release.

**Cost.** An attester makes one more vote and one more save for each checkpoint. A true fork in which one side has a freshly restored attester cannot be cured this way, since nothing tells it from this case: run the node on the other side's backup.

**Left.** Keys that are new but come by `init --key`, or in a copy of a folder that never ran, still have that wait, since nothing tells them from lost ones: `TestFirstSignersThatWereGivenTheirKeysGoOnWithoutTheFourth`.
A new chain has no roll call, so two emptied attesters and one that lagged can sign the size at which that one stopped, and all then count as whole: `TestTwoEmptiedAttestersSignNoSecondHistoryWithOneThatLagged`. The node sees just what it would in a new network whose last two attesters start late. Both tests are expected to fail.
A fourth tester (a model) showed that an earlier release's `init --key` leaves no mark, so with two such folders the sizes need not match. Having plain `init` record that its key is new would close that, and was not tried.

On an idle chain, a restored attester with nothing to check stays marked for 20 s. An attester of the fourth release does not say that it was restored. [Two restored signers](forgetful-attesters.md#what-remains-and-why) still outvote a third that is down.
