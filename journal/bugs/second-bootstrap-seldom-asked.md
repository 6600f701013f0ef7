# Only the first `--bootstrap` peer is asked first

**Found by** a tester, which is a model, on real processes. With a root file of 32 dead peers and `--bootstrap DEAD,LIVE`, 13 of 16 new peers were not serving after 45 s. With the live one first, all 24 were.

**Cause,** by reading. A lookup keeps only the first entry in front, and shuffles the user's other entries with the root file's.

**It is open.** The script is `joining/second_bootstrap_seldom_asked.py`.
