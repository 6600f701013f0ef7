# On an idle chain, a bridge never refilled peers that were back with older disks

**Found by** a tester, which is a model.

**How it showed.** All peers were restored from copies that lacked the last 20 blocks. Beside a running bridge, those stayed `too_recent` until another block was mined.

**Cause.** A bridge announced its checkpoint only when it grew, and no peer polls a bridge. The bridge looks for losses only below the peers' checkpoint.

**Fix.** A bridge announces to 4 random peers every 30 s. A peer that misses an epoch pulls from an announcer that has nothing newer, too.

**Test.** `TestPeersThatAreBackWithOlderDisksHearFromAnIdleBridge`.

**Cost.** Four small calls every 30 s from each bridge.

## The draw could miss a peer for minutes

**Found by** looping the tests: that test failed once in 151 runs, with a peer that had heard nothing in three minutes.

**Cause.** Each partner was drawn afresh, so some peers were told again and again, and one never.

**Fix.** A node draws among those that have waited longest for their turn.

**Test.** `TestAnIdleBridgeTellsItsPeersInTurn` failed 50 runs of 50 without that. With it, both tests passed 900 of 900. **Cost.** A node remembers up to 128 addresses.
