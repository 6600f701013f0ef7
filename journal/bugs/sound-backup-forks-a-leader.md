# A sound backup ruined an attester that was ahead

**Found by** a tester, which is a model.

**How it showed.** One attester had checked 200 blocks more than the others. After a restore those three signed the shorter chain, the node took a transaction at a height that the fourth had checked, and the fourth never signed again.

**Cause.** The node dropped a vote past its chain's end, since it could not check the signature.

**Fix.** A vote has a [seal](../roll-call.md) that can be checked without the chain. The node changes no block below a sealed size. An attester that was down at the time leaves its fork by the root file.

**Tests.** `TestARestoredNodeChangesNoBlockThatOneAttesterHasChecked` and `TestAClaimToBeAheadHoldsUsersBackOnlyWithAKeyAndForAWhile`.

**Cost.** A faulty attester can hold back users' transactions for 10 minutes after a start, though no checkpoint. With an attester down, a transaction in the first 2 s waits for their end.
