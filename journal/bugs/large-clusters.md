# On large clusters, a peer took many times its capacity

Found by a tester (a model), on ext4 with clusters of 128 KiB, which is exFAT's default from 32 GB on.

**How it showed.** With `--capacity 40MB` and 16 shard bits, `du` gave 330 MB.

**Cause.** The quota charged every file in blocks of 4 KiB.

**Fix.** `disk.FS.Unit` is measured: the largest power of two that divides the room of the folder and of its first 64 files. `statfs` would not do, since ext4 reports its block and NFS a megabyte.
The reserve for the peer's small files and the room that free inodes allow follow that unit. Of the same kind: a name is charged what exFAT takes for it, and a data file ends at 2 GiB, under FAT32's limit.

**Test.** `TestTheCapacityHoldsOnLargeClusters`. The measuring was tried on that ext4 only, and not on exFAT or FAT32.

**Cost.** Such a folder is full at about 250 files, most of them nearly empty. Only fewer files would cure that.
