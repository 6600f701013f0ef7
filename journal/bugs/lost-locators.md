# Lost locators went unnoticed, and a partial rebuild passed for whole

Testers (models) found these faults, but for the last, which was known from the design.

- With the default 16 shard bits, after the holders of a block lost their disks, 7 to 12% of stored transactions stayed `not_found` by hash. The bridge said `up_to_date`, and `status --check` saw no loss.
- After peers went back to older disks, a running bridge published the lost blocks again, and left other blocks' locators lost.
- A rebuild could not read blocks whose holders were far, though they were on the rebuilder's own disk.
- `blackbox locators -seed 979229703` ended with a part of a shard rebuilt, and nobody at work on the rest.
- The locators of blocks that were away during a rebuild were forgotten when the rebuilders died.

**Cause.** A shard counted as lost at five standard deviations under the usual number of locators. No count meets that while the usual is 25 or fewer, which at 16 bits is any chain
of under 30,000 blocks. And a shard that was nearly full looked sound. The rebuild read as upkeep, which got no pointers, and a search leaves out its own peer.

**Fix.** Peers [patrol the heads](../../docs/protocol/repair.md#losses), which name every locator. One that finds a locator lost owes its own pass over all blocks, and denies no hash meanwhile.
The patrol never ends, so what a dead or lying rebuilder has left is found again. Heads come from the peer's own disk first, and upkeep gets pointers. A bridge that finds a block lost offers every locator. A census samples heads too.
It keeps the count as well, since on a long chain a sample meets few shards, and there the count works.

**Cost.** A peer reads a head every 5 s, and a census some 500 KB more. After a loss all the shard's peers make the pass, where one did. While a peer owes a block that is stored nowhere,
unknown hashes near it are `unavailable`.

**What failed.** The first pass stored only what the peer would take from a bridge. A peer that mirrored the lost shard takes nothing of it, so behind nine idle peers it found the loss 17 times and stored nothing.

**Tests.** `TestLocatorsAreRebuiltThoughMostShardsAreEmpty`, `TestAPartialRebuildDoesNotPassForWhole`, `TestLocatorsOfBlocksThatWereAwayOutlastTheirRebuilders`, `TestAPeerThatOwesLocatorsDeniesNoHash`,
`TestARebuildReadsItsOwnDisk`, `TestUpkeepFollowsPointers`, `TestASoundNetworkRebuildsNothing`, `TestLostLocatorsAreSeenThoughMostShardsAreEmpty` and `TestLostLocatorsArePublishedAgainThoughMostShardsAreEmpty`.

**How soon.** Among 65,536 shards, the patrols find a lost one in about 12 minutes. A pass reads 64 heads a second, so 18 million blocks take over three days.
