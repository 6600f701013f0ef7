# A deleted index keeps its room

**Found by** a tester, which is a model, trying the fixes on real processes. The disk filled on an idle chain, and the owner removed the index. Nothing more was saved or signed until a restart.

**Cause,** by reading. `disk.Spare` keeps deleted files open until the index's next write, which needs a saved block.

**It is open.** The script is `attesters/deleted_index_keeps_its_room.py`.
