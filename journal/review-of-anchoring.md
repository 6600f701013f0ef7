# A review of anchoring

The reviewer is a model that did not write [the change](anchoring.md). None of the author's runs had the present rule for repair, or regions of 16.

## On real processes

All had 16 anchor bits, that rule and those regions. Each ran once, on a loaded machine.

| trial | result |
| --- | --- |
| `anchor_whole_network.py`, from the fifth release, with 40 peers | passed in 526 s, with 746 blocks. The gateway gave 1,868 answers meanwhile and refused none, and 2,606 of 2,606 were right at the end |
| the only holder of 10 blocks comes back at another address, among 39 empty peers | new clients read all 10 just after its change of key, and again when it was killed 34 s later |
| `kill -9` at three times after a move, and then between the writes of `identity` and its spare | it starts under the new key, and serves |
| `retire` 0.5, 2 and 4 s after a start at a new address | all three retire, and every block is read |
| the one bootstrap peer of a root file changes its key | a new peer joins through it, and clients read |
| memory just after a change | 33 MB, in a small network |

The last five also passed with 28 peers, before regions. Without regions too, a node of this release was started on the fifth's folder. It left the root file of version 1 as it was, and wrote the same again when that was deleted.

## Found

- [A change of key forgot what a retirement had given up](bugs/key-change-forgets-what-was-abandoned.md).
- [A peer that was given no data said that all is well](bugs/uncounted-peer-says-all-is-well.md).
- The manual said that a *further* peer of a host is given nothing. In one run the newcomer took the place of the peer that had the data. Rank follows an ID's last bits, which are free to grind, so a stranger in a volunteer's /24 can always do that. The owner then has that host's one position, as the model assumes, and the volunteer's copies become surplus. The manual now says that a newcomer can win.
- A node that has lost both the root file and its folder's copy writes an anchored file for an unanchored network. It cannot tell that from a first publication, so this stays, and the manual names `--anchor-bits 0`.
- The node's copy changes only when it starts. So after `tracewell anchor`, a lost file would come back without the rule. The steps now restart the node too.

## By reading alone

- A stranger cannot use `roster.succeed` to evict a peer. It must answer a ping that was sent to the victim's address, and so must guess a random 64-bit call, or be on the path.
- A close during a change ends both sessions. A disk that refuses the new key costs another change at the next start.
- A change waits for the old session's work after it has closed the socket. If one file hangs and the identity's do not, the peer is off the network until that call returns. This was not tried.
- Liars that move a peer between address families meet the same growing wait as any others. That wait is forgotten at a restart. This was not tried either.

## The changed tests

| test | verdict |
| --- | --- |
| the two open tests of placement, now `TestAnOwnerThatGrindsFreelyTakesNoShardEvenFromFullDisks` | stricter for an anchored network: no shard in 200 seeds, with a control, and a check that the owner's hosts count. It reads the table's walk, not the planner. The old bounds are still missed without anchoring, or at chosen addresses; the guarantees list that as an assumption |
| the `crowds` drill | as strict. It checks the 8 bits that the rule fixes there |
| the lab's `surround` and sybils | as strict. A run fails if a surrounding attacker does not count, and a test counts the sybils that do |
| invented peers | all count at 8 bits, which a test checks. At 16 bits, 65,536 dead addresses leave about a third of the positions with none, so there the liars are somewhat weaker |
| `verdict.reopen` | sound. The sum only decides when a run ends early. Opening still takes more hosts than may lie, and as many deniers still end a run |
