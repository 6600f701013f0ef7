# Three narrow ways past a signer's guard

**Found by** testers, which are models, from reading the code. Each then showed in the test that is named here.

## A crash left a hard link that passed for the original

**Cause.** [A mark that a backup links to is overwritten](copy-keeps-its-birth.md) after its successor is in place. Between the two steps only an open file led to it, so a crash left it sound for good.

**Fix.** A mark that has other links gets a second name in the folder first. The next mark, which comes before the next signature, overwrites what it finds under that name.

**Test.** `TestNoCrashLeavesALinkThatPassesForTheOriginal`. **Cost.** A link and an unlink, once after each backup of hard links.

**What is left.** A link stays sound if something else removes the live mark, as a restore of another backup does.

## An old word cleared a second copy of a backup with no mark

**Cause.** The word for `--restored` then came from the folder's time of modification, which `cp -a` brings back.

**Fix.** It also follows from the births of the folder's files. The time of change was rejected: a `chown` before each start would change the word each time.

**Test.** `TestAWordVouchesForOneRestoreOfABackupWithNoMark`. **Cost.** None.

## A new, longer chain was signed as the attesters' extension

**Cause.** [A node that has neither its disk nor its root file](unmounted-node-with-attesters.md) noticed only attesters that were ahead of it. With a raised `--blocks` they were behind, and signed over the real chain's newest 128 blocks.

**Fix.** Until its first quorum, a folder notes each size that it has proposed, and refuses a vote on any other. An attester repeats its last vote before it checks more.
One that stopped part of the way to a proposal notes that, and repeats nothing, or a new chain that had restarted would refuse its own attesters.

**Tests.** `TestANewFolderDoesNotTakeOverAShorterChain`, and `TestANewChainGetsItsQuorumAfterRestarts` for the other side. **Cost.** One more request after an attester's start or a failure.

**What is left.** An attester of the second release, or one that was catching up just then, does not object. It takes a quorum of those.
