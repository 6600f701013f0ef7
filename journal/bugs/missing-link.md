# A reachable block was refused under a newer pin

**How it showed.** A block's only holders had been away since before its epoch closed. Under a root file with a later pin, it was refused as `unavailable`, though they were back.

**Cause.** The hashes that link the block to that pin were on 16 keepers, and nothing repaired them. A pin that an earlier release had renewed had no keepers at all.

**Fix.** [Each epoch's hashes are an item](../epochs-as-items.md).

**Tests.** `TestAHolderServesUnderANewerPinWhileOnePeerHasItsEpoch`, and `test/system/cases/returns/holder_returns_under_a_newer_pin.py` on real processes.

**Cost.** 32 bytes a block for each copy.
