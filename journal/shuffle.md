# Shuffling a backfill among bridges

**Decision.** Bridges that share a backfill each own a part of the key space, and hand each other their items. An owner answers with receipts that are cut
down to the asker's keys. A lone bridge has peers pass everything on, and needs no sort on its disk.

## The problem

With 1,000 bridges and 20,000 peers, each bridge has a sliver for every peer: some 37,000 offers for one machine's 2,000 blocks, each to a stranger.
It shows on one machine with 60 peers and bridges of 6 blocks.

## Counts

60 peers and 288 full-sized blocks, on a simulated clock. One run each. A *pair* is a peer and a bridge's socket that spoke, which is a key agreement at each end.

| each on top of the last | offers | pairs | peers' fsyncs | copies sent by bridges | by peers |
| --- | --- | --- | --- | --- | --- |
| `b6ef0fa`, 48 bridges | 4,899 | 2,880 | 5,646 | 1.47 | 8.35 |
| the [new placer](placer.md), and locators passed on | 2,880 | 5,760 | 3,119 | 0.91 | 9.34 |
| 12 partners in their place | 414 | 773 | 1,199 | 1.87 | 7.70 |
| **and a small first offer** | 603 | 773 | 1,289 | 1.92 | 7.70 |

The second socket for spot checks doubles the pairs. On real processes, 1,998 blocks through 32 partners took 3,856 offers.

## Processor time: the target is missed

`experiments/load`, with 1,998 blocks on four cores of a machine whose load average was 70 to 95. One run each, in turn, so differences of a tenth mean nothing.
The new build also has the new transport, store and repair.

| | peers' CPU-s | bridges' | together | GB received | GB written |
| --- | --- | --- | --- | --- | --- |
| `b6ef0fa`, 333 bridges | 208 | 67 | 276 | 3.6 | 8.7 |
| `cbf9ad7`, 333 bridges | 249 | 64 | 313 | 4.1 | 8.3 |
| `cbf9ad7`, 32 partners | 249 | 45 | 294 | 4.1 | 7.9 |

The aim was half. **An eighth of the offers bought no time that this machine could show.** The wrong guess was that offers cost here what they did on the small machines, 7.7 ms each
with their tunnels. Whether the shuffle pays there has not been measured.

A short load came out worse. With 288 blocks at `dbd4fcf`, and a load average of 180 to 290, 12 partners took 98, 97 (no mirrors) and 116 (profiled) CPU-seconds, and `b6ef0fa` 59.
Repair's first audits were 12% of that, and each replay took twice its usual time, perhaps because all 60 peers were at work at once. It was not traced further.

A peer's profile is flat: verifying 24%, the collector and allocation about 28%, the store 11%, passing items on 6%. It allocates 21 MB for each block in the network, and collects after every 6.

| change | its gain alone |
| --- | --- |
| one Zstandard encoder outlives collections | `Pack` from 5.2% of the peers' time to 2.5%; 2 of 15 GB less allocated. The second run had twice the blocks, and so less new code for each |
| 16 MB of garbage between collections, in place of 6; **not kept** | collector and allocation from 1.09 times the verifying to 0.49, which is about 15% of all. Peers then peak at 54 to 60 MB, with the profiler |

## Receipts

A builder must check receipts that cover a thousand other builders' keys. Sending them whole would be up to 135 KB each. So an owner asks peers to sign the root of a Merkle tree,
and sends each builder its own keys and the hashes between. Bridges without partners keep the flat form, since users' programs read those files.

Trusting the owner would need none of this, but then "stored" would rest on a bridge's word. A builder can't spot-check 20,000 peers without paying for the key agreements again, so it checks one signer for each parcel.
An owner with five accomplices near a key can therefore fake a few items of a parcel, as those peers could by passing a check and then forgetting.

## Not built

- **A sort of locators on a lone bridge's disk.** Having peers pass on even a few locators was enough: 120 peers and 18 blocks went from 1.65 copies to 1.04. It was not run at 20,000.
- **Keeping code as it arrived.** It would save the last 2.5%. But a Zstandard frame can carry padding and other bytes that nobody verifies, which any bridge could then put on every disk.
- **Verifying once for builder and owner.** It would save 2.4%. The builder must name a wrong source, and the owner must not be shunned for a partner's junk.
- **One pull for admission and repair.** They share the writer and reader of batches. One names keys and the other ranges of blocks, and neither fits the other's requests.
