# A node with a folder holds no key, and no key follows from a seed

## The problem

Two ways led to a second signed history with nobody dishonest. Models found both.

- **A rolled-back node.** By default a node held all four keys, so a quorum was one disk. Fix after fix had added two marks, a question to the peers, and two confirmation words.
  [None can tell a rollback from a power cut](bugs/rolled-back-signers.md), and a node on a release's backup still signed block 169 twice.
- **Keys from the seed.** Every devnet and index of one seed had the same attesters. Evidence from one devnet printed "Verified" against another's root file, for a block that the other lacks.

## The decision

Stop detecting, and make one rollback harmless. After a node forks, it gets no checkpoint with 0 or 1 attesters of four rolled back, and gets one with 2 or 3 (`TestASecondHistoryTakesTwoRolledBackAttesters`).

| signer | its keys |
| --- | --- |
| a node with a folder, and a devnet | attesters', in their own processes |
| a node with no folder, and a lab run on one machine | random, in memory. With no disk there is no rollback |
| an index | random, used once. A lab run on many machines shares the index, which has the root file in it |

The lab's peers still get their identities from the workload's seed, since placement must repeat. Those keys sign no history.

| option | why not |
| --- | --- |
| attesters ask each other at a start | votes in flight are known to nobody else, and after a common power cut all must trust their disks |
| a node with old key files runs attesters by itself | the keys would stay on one disk, unseen |
| keep `--new-keys` | it needed a note in the node's mark so that a flag left on did no harm. Moving the root file aside says the same, and cannot be left on |
| a restored node grows to the size of any vote | a vote past the chain's end cannot be checked, so whoever reaches the feed could make the node mine. The attester names the `--blocks` instead |

## What the marks also did

Deleting them broke two things that I had not expected to depend on them.

- The inner mark listed a new chain's proposals, by which a node on an unmounted disk sees that its attesters have signed another chain. That list is now `proposed.json`, which lasts until the first quorum.
- The mark told a damaged journal from a copy that `tar` cut short, whose head is later than its end. The head now counts its last bytes that record only growth. Whole lines of those may be missing, since the seed gives them again.
  A copy that lacks a user's transaction which its head names is now refused, where it was accepted.

## Cost

A restored node is ready only when its chain has grown back. Before, it jumped to what the peers knew.

A new devnet waits for four replays of its first blocks. These are seconds of processor time for 1,000 blocks, from single runs on a busy machine:

| | the node's feed | each attester |
| --- | --- | --- |
| at first | 15.7 | 5.0 |
| the feed builds each block once for all readers | 5.0 | 4.1, unchanged but for noise |
| `GOGC=800` for the attesters, by itself | 15.6 | 3.7 |

I kept the second. The third would also multiply an attester's memory for the largest blocks. Starting the fourth attester late would save a quarter of the replays, but move that work to just after the devnet says that it is ready.

`devnet --once` on 8 cores of a machine with a load near 90, alternately:

| | wall, s | user time, s |
| --- | --- | --- |
| the third release | 22.2, 26.5, 20.8 | 54, 60, 48 |
| with attesters | 29.0, 27.0, 25.6 | 69, 81, 73 |

A restart replays nothing that is signed.
