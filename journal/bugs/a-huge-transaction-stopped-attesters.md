# One huge transaction stopped the attesters for good

**Found by** the feed's author (a model), as a known issue of `a598475b`.

**How it showed.** Attesters read a part of at most 1 GiB. Before Osaka, one transaction of 115 Mgas can read 44,000 contracts of 24 KiB, and then no later block could be signed.

**Cause.** A constant stood for what a block's gas allows.

**Fix.** Of [three cures](../ethereum-network.md#what-remains), the limit now follows the gas. For a longer part, the attester asks its own node for the block's gas limit, and allows 1 GiB more than that gas can read. So a lying follower gains nothing from a false header.
The first 1 GiB covers a genesis file's code, which was the objection to this cure. The follower's folder keeps a long part's code in records of 15 MiB, since Pebble cannot hold a value of several gigabytes. Older folders read as they are.

**Cost.** Memory, which an operator can add. On geth, with a transaction of 119 Mgas that read 1.08 GB, the next block was served after 48 s on three busy cores. The follower peaked at 10.8 GB and each of four attesters at 4.5 GB, in one run.
A network that the release had stopped so went on 36 s after the upgrade, and its follower peaked at 14.4 GB.
The bound on what a lying follower can make an attester hold rises with the gas limit: from 1 GiB to 1.7 at 60 Mgas.

**Tests.** `TestAnAttesterReadsAPartOfOverAGibibyte` and `TestGasBoundsWhatATransactionReads`. `TestNoBlockStopsTheChain` has a part of two records.

**What remains.** The cure in bounded memory is still the third, in which attesters replay only the start of such a transaction. Before EIP-158, code has no largest size, and gas does not bound it.
