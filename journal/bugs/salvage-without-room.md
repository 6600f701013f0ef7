# Salvage that had no room wedged a peer

**Found by** a tester, which is a model, on real processes.

**How it showed.** 12 MB of files were put back as salvage, under a capacity of 10 MB. The peer stayed over its capacity, and dropped shards 20 times a second with no byte freed.

**Cause.** A drop took the proof for a shard's items in salvage, but left them there, so the shard was held again at once. A file of salvage went only once it had been copied, which takes room.

**Fix.** A drop disowns those items. They are not adopted, and a file goes once all of it is stored or disowned.

**Test.** `TestSalvageThatHasNoRoomGoesWithItsShards`.

**Cost.** Such a drop reads the shard's salvage once more. A restart forgets what was disowned in a file that is still there, so that is proved again.
