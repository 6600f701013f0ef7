# A test spared a part of a shard, and killed every copy

**Found by** a run of `internal/replica/repair`. `TestALastCopyIsRescuedWhileAnEighthIsBeingReplaced/8_MB` stopped in its set-up: "the deaths have left 0 copies". With the holders logged, it happened in 1 of 25 set-ups.

**Cause.** The test spared the first peer that had bundle 1, and killed the others. In that run it was peer 0, which had 2 of the shard's 38 items as surplus. So the test itself killed all 16 peers that had the rest. Repair had lost nothing.

The part was most likely a mirror that had been begun and given up, as in [an earlier test](a-test-took-a-part-for-a-copy.md). Such parts are there before the changes for speed too, at 7ad26e85.

**Wrong guess.** That the dead were all the holders of another shard. The neighbouring shard kept three copies or more in each set-up that was logged.

**The new test** draws its seven sources from `WholeHolders`, the peers that have every item of the shard. Its seed, limits and checks are the same. It passed 31 of 31, among them one in which the first holder had only a part.

**Neighbours.** `TestOneSurvivorIsEnough` chose its survivor in the same way, and now uses `WholeHolders`. So does `TestMirrorsAreNoCopies`, in place of its own copy of the rule. The other tests that spare the first holder follow only the items that it has, or run without mirrors.
