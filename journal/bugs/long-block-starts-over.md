# Repair never finishes a long block on a slow line

**Found by** a tester, which is a model, on real processes. A last holder of a block of 2.5 MB sent 200 kbit/s, and its line dropped for 6 s a minute. It still had the only copy after 480 s. With slow holders or a slow newcomer, the block stayed on 7.

**Cause,** by reading. A pull that ends keeps only whole items and blobs. A call fails after 5 s of silence, and `makeRoomToSalvage` stops the slowest after a minute.

**It is open.** No fix has been tried. The script is `repairs/long_block_starts_over.py`.
