# Stored means five live hosts

## The problem

A bridge [counted blocks as stored that no live host had](bugs/stored-on-no-live-host.md), and exited with 0. Two rounds of fixes had each taught the planner one more way
to notice a death: [through outages](bugs/settled-on-five-after-an-outage.md), and [through failed offers](bugs/dead-signer-hides-its-sibling.md). Both needed an offer to fail, and a peer that has signed for everything gets none.

There are two gaps. A block's items get their receipts up to minutes apart, so the first signers may be dead when the last item is done. And holders die between a block's last receipt and the end of the load, hours later.

## When a block counts

| option | verdict |
| --- | --- |
| signers that were heard in the last 15 s | A study proposed it. But any number may die within 15 s: in the script below, the first blocks are counted 9 s after the deaths. It also needs a threshold |
| ping an item's signers before the item is settled | The bundle is settled long before the block's last locator, which is the very gap |
| keep every item in memory until its block is stored, and plan it again | One lot of locators serves hundreds of blocks, so one slow shard would pin a whole wave |
| **ping the signers once the block's last item has its quorum** | Chosen. Each had signed before that moment, and answers a ping sent after it, so all were alive together. This is how Raft confirms a read |

An item leaves behind only the list of its signers, at 200 bytes of the bridge's budget. Signers that come later join the list, and the fastest five end the call, so no slow peer is waited for.
If some item lacks five once all its signers have answered or timed out, the block is read and offered afresh. That needs no rule for outages or slow lines: a false alarm costs one read, and a peer that has an item fetches nothing. It did need [one for liars](bugs/signers-that-ignore-pings.md).

Pings go out on the planner's tick, 256 at most, and one serves every block that waits. A bridge with 30 peers sends at most 120 a second. A lone one among 20,000 is held to 1,024, and so needs up to 20 s for a round (computed).

Deleted: the difference between a receipt that stores an item and one that settles it (`lasts`, `seemsDead`, `silent`). Going down for silence now voids a peer's receipts, as failing a spot check does.

## Before the bridge ends

| option | verdict |
| --- | --- |
| keep every item's signers, and ping them at the end | With 15% leaving each hour, no signer outlives a load of days. Repair has moved the data, and the bridge would offer all of it again, for ever |
| the census | It audits every peer of the network, which a thousand bridges cannot each do. It finds only items with no copy, and locators only by a sample |
| list every item from every holder | 112 million locators in 8 copies, at 35 bytes: 31 GB for 2 million blocks (computed) |
| **compare counts, and list only the shards that are short** | Chosen |

A peer stores only what it has verified, so a peer that has as many of a shard's items as the bridge's blocks make has them all. No digest is needed. Bundles, pages and tiles follow from the blocks' numbers.
For locators the bridge keeps one number a shard. The stocktake costs one summary from each peer, or two if the range does not begin at block 1, whatever the number of blocks. It ends at the fifth whole copy of the last shard.

It asks only the peers of the shards on its list. So a bridge that places one slice of the key space needs no other change than a shorter list.

- **Liars.** A count is a claim. One counts only for a shard that the peer is near, or has signed for, and not after a failed spot check. Otherwise five liars anywhere could vouch for everything.
- **It ends.** A shard is offered again only once for each set of peers that answer for it, which [was too many](bugs/liars-prolong-a-stocktake.md). Peers that sign, and give no counts, cost one more read of the blocks.
- **What is left.** The counts of locators are not saved. After a restart the bridge expects the median of the peers' counts, and the census at its start finds wholly lost ones only by its sample.
  A bridge that follows the chain never ends, and its censuses still look only for items with no copy. Partners have neither the roll call nor the stocktake: each would have to call every peer.

## Measured

`test/system/cases/backfill/stored_on_no_live_host.py`, with a lone bridge and 20 real peers:

| program | bug | no bug | no verdict |
| --- | --- | --- | --- |
| the fifth release | 5, with 4 to 24 blocks on no live host | 0 | 0 |
| the same, with one holder spared | 0 | 1 | 0 |
| with both changes | 0 | 22 | 0 |

After the deaths the release ended in 24 to 37 s, and the new bridge in 16 to 63 s, since it also stores the lost blocks again.

**Wrong guesses, in porting the script.** A lone bridge sends locators first, so on a slow line a block is stored as soon as its bundle is: 3 runs gave no verdict. Slowing or cutting the line to half of the peers held up the bundles too,
which were then still unsettled when their holders died: 8 runs showed nothing, and one gave no verdict. Dropping only long packets to that half shows it every time.

**A test that was changed.** `TestNothingIsSettledOnSignersThatHaveDiedUnnoticed` asked for receipts from five live hosts. Repair sometimes makes those copies first, and the bridge then rightly offers nothing.
It now runs twice. With repair it looks at the live peers' disks. Without, it asks for both the copies and the receipts. The release fails both.
