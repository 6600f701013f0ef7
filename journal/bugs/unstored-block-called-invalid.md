# One liar made an unstored block `invalid_proof`

- **Found by:** a tester, which is a model, in [a recorded load](../final-record.md): three times, with one liar among 28 peers.
- **How it showed:** a block that no peer had yet was refused as `invalid_proof`, which sends the user to the root file. Once the liar was banned, the same request was `unavailable`.
- **Cause:** the verdict blamed the proofs whenever all honest peers denied a known block and anybody had lied. A junk peer offers whatever it is asked for.
- **Fix:** that takes four liars, half of a block's holders. With fewer, the verdict is what it would be without them.
- **Test:** `TestOneLiarDoesNotMakeAnUnstoredBlockAnInvalidProof`. A row of `TestLiesAreBlamedOnlyIfTheyLeaveNobody` demanded the fault. It now forbids it, and new rows test three liars and four. A model that checked this agreed, but found that no row needed the new rule. Two with liars behind the nearest eight now do.
- **Cost:** with a wrong root file, a block that has under four holders in a larger network is `unavailable`. Four junk peers that are all asked can still cause the wrong reason.
