# On a disk with few inodes, a peer offered a fiftieth of its capacity

**Found by** a tester, which is a model, on ext4 made with `-T largefile4`.

**Cause.** Free inodes were turned into bytes, at one block each, so that even the smallest files could not use them up. A peer's files are mostly far larger.

**Fix.** The quota counts files beside bytes. A batch that needs more new files than there are spare inodes is refused before it is written, and with none left the store is full.

A new tester (a model) found that this first version downloaded for good: with one inode left, or after any drop, it offered its whole capacity again. So once they have run out, the old conversion applies until there are plenty.
The next tester found that a small disk never has plenty, so 15 s without inodes left a peer empty. The shortage now also ends with room for twice the files that it began at (`TestAStoreHasRoomAgainOnceOthersFreeTheirInodes`).
A third found that a peer with 60% of the inodes never has that either. Its own drops leave the sum of its files and the spare inodes as it was, so any clear rise of that sum, a 32nd and 8 more, now ends the shortage (`TestAStoreThatHadMostInodesHasRoomAgainToo`).

**Tests.** `TestInodesLimitAStoresFilesAndNotItsBytes` and `older/few_inodes.py`. `TestRoomCannotUseUpTheInodes` asked for the old conversion, so the first replaces it.

**Cost.** Such a peer offers all of its capacity until the inodes run out, and is then full at once. It then hands most of its shards over, and offers as little as before.

**Left.** A fourth tester saw it hand over all of them, where the release kept about 50 bundles (`returns/inodes_own_files.py`). A drop lowers the offer by its bytes, and raises it by one unit for each file. Nothing is lost, since drops need proof. No fix was tried: each of the three before it needed another.
