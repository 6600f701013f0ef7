# Two bad sectors in a frame of the journal cost its batch

**Found in** the project's own records: the page on storage admitted it, against the guarantee that a bad sector costs only its own items.

**Cause.** A frame of the journal has one checksum, and its parity mends one sector. The frames of items inside it have checksums of their own, but nothing read them.

**Fix.** A replay saves those that are sound in a file of salvage before it empties the journal, and the store adopts what it lacks as an ordinary batch. A frame's name and block give its table, so the
lost offsets do not matter. The format is unchanged, so this works on the journals of earlier releases. A bundle whose code was in the damage is set aside.

**That was not enough.** On real processes two bad sectors still cost 13, 0 and 12 of 30 blocks, where the release lost 28. Much of a frame is code, which many bundles share.
So each frame also has a second parity, along diagonals, with a checksum for each sector. Any two bad sectors then cost nothing, and salvage is for more than that and for older journals.

**Tests.** `TestTwoBadSectorsOfTheJournalCostNothing` tries every pair, garbled and unreadable. Also `TestAnyTwoSectorsOfAFrameAreRestored`, `TestMoreBadSectorsOfTheJournalCostOnlyTheirItems`, `TestCrashAtEveryWriteOfASalvage` and `TestAJournalThatCannotBeReplayedAtTheStartIsKept`.

**Cost.** Up to 9 KB more in the journal for each batch, and one more XOR and checksum of its bytes. A torn batch cannot be told from a damaged one, so a part of a batch that was never confirmed may survive a power loss. A journal with sectors that are bad for good keeps its room until it is deleted.

**Not built.** A second copy of each frame doubles the journal's bytes.

**The whole kind.** `TestDamageToAnyFileCostsOnlyTheItemsThatItTouches` gives each sort of file each of five harms, starts the store, writes, and starts it again. It has 12 seeds of each, and passed 250.
It found that frames which the journal could not put into a bad sector were adopted only some calls of `Tidy` later. Its other two failures were its own: it forgot that a refused batch may survive, and
that a direct bundle's body is not in the journal.
