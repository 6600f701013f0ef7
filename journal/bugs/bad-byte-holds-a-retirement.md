# One bad byte held a retirement for 30 days

**Found by** a tester, which is a model, on real processes. [An earlier fix](files-put-back.md) had caused it.

**How it showed.** One bit of a bundle flipped on a peer that was retiring, or whose disk was full. It did not retire, though eight others had every item.

**Cause.** A damaged bundle passed for one that was away. Only fetching it ended the wait, which such a peer does not do.

**Fix.** A file that is as long as the roll says, has no other bundles in that length, and has damage there, is the file itself. Nothing waits for what it has lost.
What is really away is a doubt while the peer retires, so others can show it, as they do what a disk will not give.

**A trap.** A replay of the journal makes a file of the right length in place of one that is away. So zeros do not count as damage.

**Tests.** `TestADamagedBundleIsNotAwaited` and `TestAPeerRetiresOnceOthersHaveShownWhatIsAway`.

**Cost.** A bundle that zeros have replaced holds sweeps until it is fetched again, or for 30 days.
