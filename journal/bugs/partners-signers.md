# A partner's signers were only sampled

**Found in** the project's own records, [receipts.md](../receipts.md), which weighed it and let it stand.

**How it showed.** An owner could bring a signer that keeps nothing, drips, or is out of strangers' reach, for all items of a parcel but the one that was drawn. The block then counted on 4 hosts that serve.

**Cause.** The bridge that read the block checked the signers of one item, and used no dialers.

**Fix.** It checks every signer as it does its own, with a spot check and dialers, at first and then one time in 16. Parcels that come back together share a check, and 256 run at once.

**Test.** `TestEachOfAPartnersSignersIsChecked`.

**Cost.** One check for each signer in place of five for each parcel. Among 1,000 partners and 20,000 peers that is, by arithmetic, 20,000 checks for each bridge in place of 5,000, with 320 MB and 60,000 calls to dialers. It was not measured at that size.
