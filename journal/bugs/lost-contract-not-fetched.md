# One bad bit in a contract cost a peer nearly all its blocks

**Found by** a tester, which is a model, on real processes.

**How it showed.** One bit of the most used contract was changed on a stopped peer.

- One of eight holders set aside 2,739 of 2,800 bundles, and fetched nothing for 16 minutes.
- A full last holder lost 62 of 64 blocks for good, though eight peers in reach had the contract.

**Cause.** A contract travelled only with a bundle that its receiver pulled. A full peer pulls nothing, and nor does one that fails audits.
The peer did fail them, since it went on claiming each bundle until a read or the scrub met it.

**Fix.**

- The store names the contracts for which items are set aside. Repair asks the shard's 16 nearest peers for them by hash, and then 8 from anywhere. No plan decides that.
- A full store takes a megabyte of such contracts, which is what it keeps spare. If its capacity was lowered, the folder may pass that by as much.
  My first version stayed within the capacity, and lost the blocks of a peer that was within 200 KB of it.
- Damage to code begins a pass that sets aside every bundle which lacks some. So does a start that finds a file of code harmed or gone, since a restart would forget the pass.

**Rejected.** To set all such bundles aside at once. That reads a sector of each while writes wait, and the contract is usually back within a second.

**Tests.** `TestAFullLastHolderFetchesAContractThatItHasLost` and `TestNoBundleIsClaimedForLongOnceItsCodeIsKnownToBeLost`.

**Cost.** A folder whose code was ever damaged reads a sector of each bundle after each start, about 100 a second.

**What is left.** A disk that takes no writes cannot store the contract, and a full one takes only about a megabyte of code.
