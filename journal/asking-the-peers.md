# An attester asks the peers before it signs

**Problem.** If the node and two of four attesters went back to snapshots while the third signer was down, they signed a second history with the fourth.
So did attesters that were given only their keys, and keys that were moved from a snapshot. Earlier releases had patched this with marks, birth times, succession notes,
a word from the owner (`--restored`) and a field `forgot`. Those caught copies, and missed snapshots. `forgot` also stopped new networks whose first signers had been given their keys.

No disk can show its own rollback. ROTE and Nimble therefore ask other machines, and CometBFT and Ethereum's validators look at the network before they sign.
Here every peer keeps the newest checkpoint, and a checkpoint proves itself. So one honest, current answer is enough, and no peer is trusted.

**Decision.** After it has replayed new blocks, and just before it saves and signs them, an attester asks the peers. It adopts any quorum's checkpoint that is at least as long as its saved history, and is not part of what it has just checked.
[The roll call](roll-call.md) has the proof that this loses nothing. All the patches are deleted.

## Measured

The node goes back to a backup from before a user's transaction, and two to four attesters each to a snapshot or to the key alone. Three or four then run. There are 100 seeds.

| | second histories |
| --- | --- |
| the release, with a history in memory for the comparison below | 31 |
| a prototype that asks a history in memory | 0 |
| this design, with 10 real peers on a simulated network, if all hide their checkpoint | 38 |
| the same if a fifth hide it, and those are all that the root file names | 0 |

So the patches were worth 7 restores in 100, and the peers are worth all 38. The first 20 seeds are a test, in which the right backup must also get the chain going again.

A devnet of 12 peers and 200 blocks ran on four cores of a busy machine, three times with each program in turn. Times are in seconds.

| | the release | this design |
| --- | --- | --- |
| first start | 17.3, 23.4, 19.2 | 21.0, 16.9, 19.3 |
| start on its folder | 8.4, 9.1, 10.5 | 9.5, 6.4, 8.1 |
| from 128 deep to a trace, nine blocks | 0.4 to 1.5 | 0.4 to 1.7 |
| the same with two peers killed | 1.2 to 3.3 | 2.4 to 4.4 |

**Cost.** A checkpoint takes 2 s longer whenever an asked peer is dead, which in a large network is nearly always. Each attester asks up to 64 peers for it, needs UDP out, and pauses while it is cut off.

## Options

| option | outcome |
| --- | --- |
| require all four attesters | one that is down stops the chain |
| peers' cosignatures, as in C2SP | they need a fixed list of witnesses, which is just more attesters |
| ask only at the start | a machine that is resumed with its memory does not start |
| take the first five answers | the quickest may all hide theirs. So it waits for all, up to the overlay's usual 2 s. No exact answer exists: a silent peer may be dead or slow |
| keep a log, as the prototype did | each start pulls 1.1 MB from every peer at 18 million blocks, and a peer could show a checkpoint and withhold its hashes. So it adopts the bare checkpoint, and the node proves the last header later |
| copy the whole table of peers | it needs a timer to renew it. Each first peer names others in its place, and only one once 16 are known, so liars choose only their own share |
| take the root file from the node | a node that lies could name its own attesters |

**A new network** has no peers before its root file, and no root file before a checkpoint. The first design had attesters sign only block 0 without peers, which no two histories can differ in.
Every new root file would then pin block 0, and all stored blocks would rest on signatures until `tracewell pin` had run. So the first checkpoint is signed whole, and without asking, if the attester has no root file,
has never seen a checkpoint, and hears from its node that it has neither. The price: three attesters that have lost their root files and gone back to before the first checkpoint rely on their node's word for that. If the node has lost its folder and its root file too, and starts with other `--blocks`, they sign that chain as a new network's.

## What went wrong

- An attester with a longer, other history first asked the node only for its proposal, which was shorter. Its state went between `no_source` and `refusing` each second. Only real processes showed it, as one odd state among four.
- A restarted devnet waited for the node, the node for the attesters, and they for peers that the devnet started last. The node also wrote new `--bootstrap` addresses only after a quorum. Both orders are now the other way round.

## What remains, and why no design can end it

Take two worlds. In the first, everything loses power at time T, and comes back. In the second, everything is copied at T, runs on and signs more, and is then put back to the copy. Every disk, and so every message, is the same in both.
In the first the attesters must sign the node's next block, or a power cut would end the chain. So they sign it in the second too. A devnet that is restored whole is that second world.

The same holds if those that remember say nothing: an attester that is down, and peers that are dead, cut off, hide their checkpoint, or were never brought it by a bridge. To wait for them would let any one stop the chain.
`TestASecondHistoryTakesEveryPeerToForgetToo` holds the edge: one peer of ten that remembers prevents the second history, and with none the chain goes on.

Pinned blocks stay right. A client that has seen the first history [refuses the second](bugs/second-history-bans-honest-peers.md). One that sees only the second cannot know.
