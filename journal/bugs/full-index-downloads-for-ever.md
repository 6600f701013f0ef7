# An attester whose index has no room downloads for ever

**Found by** a tester, which is a model, trying the fixes on real processes. It fetched and replayed up to 511 blocks each second.

**Cause,** by reading. Since the index gives its room back after a failure, each try starts afresh, with no back-off.

**Fix.** `disk.Spare` remembers how large its files tried to become. The same run of blocks is not replayed again until the disk has that much room, and takes writes. The node's own index had the same loop, and has the same cure.
A back-off was weighed. It would still waste a run now and then, and would be late once room is made.

**Test.** `TestAnIndexWithNoRoomReadsNothingUntilItHasSome`. Without the fix, 1,220 blocks were read in 20 s.

**Cost.** None known.
