# Attesters with moved keys, or rolled-back disks, could sign a second history

**Found by** a model that read the code.

**How it showed.** `move-keys` gave attesters the keys and no history, so they signed whichever chain they saw first, and nothing noticed a move from a backup. A restored node also got a second history signed by two rolled-back attesters and one that lagged, even while the fourth ran and refused.

**Cause.** What had been signed was known, in the node's journal and marks or to another attester, and nobody asked.

**Fix.**

- `move-keys` rebuilds the chain, and the attesters begin with it. A folder whose mark shows a copy needs its owner's word. One that lacks what the mark beside the root file names is refused.
- Each attester saves the newest checkpoint that it has seen, and shows it with its votes. A checkpoint is proof by itself, so in [the roll call](../roll-call.md) one attester outweighs three. A bare refusal cannot, since a faulty attester would then stop the chain.
- Two attesters with no history do not make up a roll call's quorum.

**Tests.** `TestMovedKeysSignNoSecondHistory`, `TestOneAttesterThatRemembersKeepsAllOthersFromASecondHistory` and `TestAttestersThatLostTheirHistoriesDoNotPassAnOldBackup`.

**Cost.** One more request for each vote. With an attester down, the node's start takes 2 s longer. `move-keys` takes as long as a start of the node, and the attesters then replay nothing.

## What remains, and why

Let A, B and C sign a checkpoint while D is down. Then roll back the node, A and B, and stop C. The disks of the node, A, B and D are now exactly as after a power cut before that checkpoint, with C down.
In that case they must go on, so they do in this one. Only giving up "the chain goes on with one attester down" would close it. Peers could be asked, but a network must start without them.
`TestTwoRolledBackAttestersSignNoSecondHistoryWhileTheThirdSignerIsDown` shows it, and is expected to fail.

The same holds for keys that are moved from a snapshot, or from a backup older than marks. An attester learns of a checkpoint [a round trip after it forms](cure-for-a-fork-signs-a-second-history.md), so the very newest may have no witness. And it is the node that calls the roll, so a dishonest one with two rolled-back attesters is not held back.
