# On a read-only or full disk after a power loss, a peer exited

**Found by** a tester, which is a model. A last holder had 20 blocks synced and one in its journal. It exited with "replaying the journal", and served none.

**Cause.** A start failed if one write of the journal could be neither found in place nor made. So it did if a half-made file could not be removed.

**Fix.** The start goes on, and the store has a fault until that work is done. It then lists what the late replay has added. Before, a journal that could not be opened at the start was replayed later behind the tables' backs.

**Test.** `TestAJournalThatCannotBeReplayedAtTheStartIsKept`.

## What was only in the journal was not served

The fix above kept such items, but they were refused until the disk took writes.

**Fix.** Reads see each data file with the journal's writes laid over it, until a replay has made them. Only their offsets are in memory, since a journal can have 128 MiB.

**Tests.** `TestAReadOnlyDiskServesWhatOnlyItsJournalHas`, `TestAReadOnlyDiskServesAllAfterAnyPowerLoss`.

**Cost.** One atomic load for each read of a file.
