# An epoch's header hashes are an item

## The problem

A block is stored while its epoch of 512 blocks is still open, so its holder has only the start of the block's path. A holder that is away when the epoch closes needs the later hashes
to prove the block under a newer pin. `tracewell pin` gave those to 16 *keepers*, whom nothing replaced. At 15% leaving each hour, the last of 16 is gone after about a day (computed).
From then on [a reachable block was refused](bugs/missing-link.md) unless a bridge ran.

## Options

| option | verdict |
| --- | --- |
| every peer keeps every epoch since its pin | 84 MB a year for each peer, at one block in 12 s |
| keepers that hand the hashes on to newcomers | About 25 lines, and no new format. But it is a second repair, which knows nothing of full disks, audits or retirement |
| put the epoch together from the heads of its later blocks | No new state. But those blocks need not be stored: a load may end amid an epoch, and the pin be renewed later |
| the holders of one chosen bundle keep the epoch | The same gap. And every epoch's first or last block falls in the same 512th of the key space |
| a locator with other contents | No new format. But locators have no list, so nothing would miss one. And the census would take it for a sign that its block had been stored |
| **a fifth kind of item** | Chosen. Placement, audits, repair, retirement and the census treat it as they treat tiles |

The item is 16 KB, so one copy of all is 32 bytes a block: 0.02% of the bundles. It is checked in `item.Open`, from the history alone, so another chain needs no code for it.
A peer that misses an epoch reads the item as a client would, and so does a client with evidence that is older than its pin.

Deleted: the keepers' point, their request `0x50` and its queue, and the aimed polls. `tracewell pin` now places items with the bridge's placer, so it gains spot checks and passes over full peers.

**Who makes the items of an existing network.** A bridge that follows the chain finds them missing in its census, and one with a last block in its stocktake. Neither reads a block for that.
The former keepers' files stay, and still answer whoever asks.

**Costs.** A peer's folder becomes version 6: an earlier program would take a journal's record of an epoch for damage. Earlier peers cannot read the summary of a peer that holds an epoch, so peers are upgraded first.
A claim in memory has a fifth tally, of 24 bytes. A peer that misses an epoch which nobody has searches for it at each poll, which is every 30 s in the end.

## What is impossible

A test asked that a holder serve its block under a newer pin though nobody has the hashes between the two. Take two worlds. In both, the attesters have signed the holder's first 20 blocks, and nobody in reach knows any later hash of that epoch.
In one, the pin extends those blocks. In the other, the attesters also signed a second history, and the pin is of that one. The pin's peak over the block is a hash of the unknown later hashes, so in both worlds it is a random value to everyone in reach.
Nothing that they can send or compute tells the worlds apart. A client that accepts in the first world accepts in the second, and gives a trace that its pin contradicts. So it must refuse in both.

What remains is tested in two halves. With no copy, `TestPeersServeAndRepairUnderAPinThatNoneOfThemHasReached` expects a refusal that bans nobody, and every block under the older root file.
With one copy, on one peer that got it by repair alone, `TestAHolderServesUnderANewerPinWhileOnePeerHasItsEpoch` expects every block under the newer one, by the same checks as the test that it replaces.

## Measured

`test/system/cases/returns/holder_returns_under_a_newer_pin.py` runs real processes. Five holders leave at block 20, the pin is renewed at 1,620, and newcomers replace all other peers. Then the holders return, with no bridge and no node.

| program | result, in one run each |
| --- | --- |
| the fifth release | all 20 blocks are still refused after 90 s |
| with epochs as items | all 20 blocks trace, the first after 2 s |
| the same, on folders that the fifth release wrote | all 20, the first after 3 s |

**The lab did not know them.** Its sweep called every epoch item foreign, so each workload of over 511 blocks broke a promise. On many machines it would have counted them as locators. It now makes each from the source's header hashes, and compares the disks with that.
