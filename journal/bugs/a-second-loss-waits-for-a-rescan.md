# A second loss of locators waited for a whole pass, or was owed none

**Found by** reading, and [left open](census-waits-for-a-rescan.md) at an earlier fix.

**Cause.** A following bridge made one pass over the chain at a time, which can take days. And a lost block called for a pass only if none had begun within an hour.

**Fix.** Rescans share one sweep that goes round the chain, so each begins at once and ends one pass later. Every lost block calls for one.

**Cost.** A network that loses a block in every pass keeps its bridge reading.

**Tests.** `TestEachLossOfLocatorsIsMadeGoodWithinOnePassOfItsDiscovery`, and `TestHoldersThatLoseBlocksTwiceGetAllTheirLocatorsTwice`.

**Left.** A pass still reads every block, since nothing else says which blocks have locators in a shard. A following bridge finds lost locators by a sample, and leaves items that have a copy to repair.
