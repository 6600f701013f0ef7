# Two recorded loads with partner bridges

A tester, which is a model, ran `1290f329` as separate processes under faults, and checked its clients' record with a checker of its own.

Of 28,797 requests, 21,601 were answered, and none wrongly. Most of the rest were for data not yet stored. None of 3,129 stored blocks was lost, all 23,032 items had five receipts, and no honest peer was banned.
Nothing confirmed was refused with a holder in reach. Known faults recurred: 22 late replies, slow retirements, and peers at 67 MB. The second load's backfill had not ended when it was stopped.

## Leads

- Three partners at 500 kbit/s each stored 219 of 600 blocks in 460 s. One bridge at 1.5 Mbit/s finished in 163 s.
- Blocks that were not yet stored got `invalid_proof` 43 times, with one peer banned.
- A holder with a hung disk may keep its place in a backfill.

Other testers, also models, left these, mostly from reading:

- An upgraded folder just under its capacity may have no room for its manifest, and never drop a shard. A restored, short `hosts` file may let a peer retire on too few hosts.
- A copy of a running bridge's folder can hide sound receipts.
- An attester's pass for the feed never changes, so whoever sees it once could fill its lane. An attester saves the node's checkpoint without checking its signatures.
- Hardhat's chain ID stays the same after a reorg or a restore.
- `call` reads `f(uint256 uint256)` as `f(uint256)`. The search box drops the block from a link that ends in `?block=100#ADDRESS`.
- A returning peer whose saved peers are all dead tries one random bootstrap entry.
