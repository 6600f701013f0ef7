# A signer took a snapshot, or the folder that a move left behind, for a restart

**Found by** testers, which are models. A node with a folder now [holds no key](../keyless-node.md), and an attester [asks the peers](../asking-the-peers.md), which also answers the objections below. The rest of this page is from before that.

**How it showed.** A node moved to another folder, and made a transaction final. It then started on the old folder with no peer up, and signed another block 262.
An attester whose disk was rolled back signed a fork of what it had signed.

**Cause.** [A mark](restored-in-place.md) shows that a folder is a copy. Neither of these is one.

## Fixed: a move within one machine

A mark now names its own path. A signer that starts on a copy looks there before it signs. If the original is still there, with the same key, it replaces that with a copy, so the old folder needs its owner's word too.
A start that is refused changes nothing.

**Tests.** `TestTheFolderThatAMoveLeavesBehindSignsNoSecondHistory` and `TestOnlyAMoveThatIsVouchedForPutsAnAttestersFolderInDoubt`.

**Cost.** After a trial restore on the same machine, the real folder needs the word. An old disk that cannot be written only gives a warning, and one that hangs holds up the start until it is unmounted.

## Open: why no fix is possible

Each of these looks to the signer exactly like a start that must work.

| what happened | what it looks like |
| --- | --- |
| the folder moved to another machine | a backup was taken, and the signer restarts |
| the disk was rolled back | the power was off from the snapshot until now |
| a release's backup was restored where there is no mark | that release's folder is being upgraded |

So only a witness elsewhere can tell, and the choice is whether to sign when none answers. A node [hears out every peer that it can find](snapshot-with-far-peers.md). Demanding a witness was tried for both signers:

- **A node with keys needs a peer's answer at every start.** The open test passed, and `TestARestartedNodeKeepsItsRootFile` failed: no network could start with its node first, or renew peers that were all wiped, without its owner.
- **An attester checks more only for a node that has a quorum's checkpoint.** The open test passed, and `TestANewChainGetsItsQuorumAfterRestarts` failed, since somebody must sign first.
  Nor would that be enough: a vote that is not yet in a checkpoint is known only to the node that got it.

The time of a key's last reading would show a move, but a backup just as much. A boot's identity would show a snapshot, but any power loss too.

Attesters on four machines are what closes this. Two quorums of three share two attesters, so it takes two that were rolled back, and a node that has forked.

`TestAFolderThatIsLeftOnAnotherMachineSignsNoSecondHistory` and `TestAnAttesterRestoredFromASnapshotSignsNoSecondHistory` asked for the impossible. `TestASecondHistoryTakesTwoRolledBackAttesters` and `TestNoRestoreOfANodeGetsASecondHistorySigned` replace them.
