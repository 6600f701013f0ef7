# A lost contract stayed lost on a disk that took no writes

**Found by** a tester, which is a model, trying an earlier fix on real processes. One bad bit on a last holder's full or read-only disk got 63 of 64 blocks refused, though eight peers had the contract.
The peer also fetched that code again for each shard, every two minutes, which the earlier fix had caused.

**Cause.** Code that was fetched counted only once it was written, and the search went on after a write had failed.

**Fix.** The store keeps up to 2 MiB of such code in memory, serves from there, and writes it once the disk works. Past that bound, the search stops at the first refusal.

**Test.** The read-only case of `TestAFullLastHolderFetchesAContractThatItHasLost`, which failed without the fix. The early stop has no test.

**Cost.** That memory. After a restart the code is fetched again.
