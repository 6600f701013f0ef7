# On a read-only or full disk after a power loss, a peer exited

**Found by** a tester, which is a model. A last holder had 20 blocks synced and one in its journal. It exited with "replaying the journal", and served none.

**Cause.** A start failed if one write of the journal could be neither found in place nor made. So it did if a half-made file could not be removed.

**Fix.** The start goes on, and the store has a fault until that work is done. It then lists what the late replay has added. Before, a journal that could not be opened at the start was replayed later behind the tables' backs.

**Test.** `TestAJournalThatCannotBeReplayedAtTheStartIsKept`.

**Left.** Items that are only in the journal are kept, but not served until the disk takes writes.
