# An older holder waited for every dead peer

**Found by** a tester, which is a model. With 5 holders older than the client's checkpoint and 20 known peers dead, stored blocks were `unavailable` after 10 s.

**Cause.** A holder that said "behind" was asked again, for an older proof, only when nobody else was left. Each dead peer cost a pause first.

**Fix.** It waits 1 s at most, unless another holder has the item in hand.

**Tests.** `TestAHolderThatIsBehindDoesNotWaitForTheDead` and `TestAHolderThatIsBehindGivesWayToOneThatIsNot`.

**Cost.** A holder that could prove the block against the newer checkpoint loses its precedence if it takes over 1 s to find.
