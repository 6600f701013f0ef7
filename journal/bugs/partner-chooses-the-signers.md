# A lying partner could choose all five signers

**Found by** the model that [gave the core its copies](unseen-crowd-takes-every-copy.md), which left it. It was shown with whole peers on the simulated network.

**How it showed.** An owner placed every parcel on the same five peers, and the bridge that had read the blocks called them stored. Nearer peers had never been offered them.

**Cause.** A bridge waited for an item's core only when it placed the item itself. Of a partner's signers it asked only that each was sound, near, and in no crowd that it could see.

**Fix.** An owner now brings its core's receipts. If a host of the core is missing, the bridge offers it the item itself, once, and waits as it does for its own.
It cannot take the owner's word that the host was full or dead. To place such items afresh would undo the sharing: where a sixth of the peers are faulty, two cores in three have one.

**Cost.** It replays those bundles, and meets the faulty peers itself. In simulation, with a sixth of 60 peers lying, 40 partners made 1,303 offers in place of 801, and took 68 s in place of 57 (one run each).
An owner of an earlier release brings six receipts, so more of its items are offered again.

**Test.** `TestAPartnerCannotPassOverTheCore`, in `internal/bridge`.
