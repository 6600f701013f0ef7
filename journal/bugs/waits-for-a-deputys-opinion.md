# A shared load's last blocks, and its end, waited for opinions that did not come

**Found by** [half of the full test](../quorums-first-on-many-machines.md#half), and traced by a developer, which was a model.

**How it showed.** 99% of the blocks were stored in 620 s, and the rest at 991. The bridges ended at 1,464 s.
The records have the second at which each block was stored, so a late shard shows as one that no early block has.

| seconds | what was left | cause |
| --- | --- | --- |
| 470 to 640 | the bundles of six owners | [their bridges were short of processor time](starved-placer.md) |
| 640 to 991 | three shards of 32,768 | each was the first or last of a team's stretch |
| 1,050 to 1,464 | no block, and hardly a copy | builders returned what full peers had declined, a few at a time |

**Causes.**

- Stretches are not aligned to powers of two. A shard just past a high bit is far, by XOR, from the rest, and its deputy never meets its peers. With a liar in its inner core, builders waited until the owner had made its last copies everywhere.
- A builder kept a finished owner's leftovers while the deputy called the peer pending. Any parcel on its way makes every peer pending, so each builder that got through held up the others.

The first guesses were chance crowds, and peers that refuse a shard.

**Fix.** A lot with five receipts has a peer that the deputy does not know refereed at once. Leftovers wait only for the deputy's first verdict on a peer.
A new bit of an opinion says that the peer is short of room, so that they are not passed round for nothing. Earlier bridges ignore it.

**Tests,** in `internal/bridge`, with real peers and bridges on a simulated clock. The model of 1,000 machines cannot show either fault: its deputies know every peer, and its disks never fill.

| | before | after |
| --- | --- | --- |
| `TestAShardAtTheEdgeOfAStretchIsStoredWithTheRest` | unstored at 40 s | stored in 4 s |
| `TestLeftoversDoNotWaitForAnIdleDeputy` | unsettled at 30 s | settled |

**Cost.** A few more referrals. No large load has run on real machines since.

**A third wait** showed in the model of 75 machines. An owner kept 181 lots for over a minute, while peers that had stalled once stalled over their trials too.
It no longer waits for a late trial of a peer that has never signed: `TestAnOwnerDoesNotWaitOutAStallersTrial`.

**What is left.** In the model of 1,000 machines, all is stored at 545 s, but the slowest tenth of the hosts have 917 s of work. Bridges end only once the slowest machine has its last copies, which can be minutes after the last block is stored. Repair would make the same copies at a higher price.
