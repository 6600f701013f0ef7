# On a full disk, a lower capacity freed nothing

**Found by** a tester, which was a model, on real processes. Another program filled the disk, and the peer was restarted with half the capacity. In 4 minutes it dropped nothing, though `/health` said that it would.

**Cause.** A peer whose disk takes no writes dropped nothing, since it would gain no room. That is not so where the fault is a lack of room.

**Fix.** It now drops as much as it is over its capacity, with the usual proofs. The same case was within its capacity, and well, in 20 s.

**Cost.** A peer that is over its capacity on a disk that refuses to delete goes on trying, every 45 s for each shard.

**Test.** `TestAFaultyPeerOverItsCapacityShrinks` failed on both its seeds before, and passes on 16.
