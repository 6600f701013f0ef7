# A peer whose disk had failed kept its place

**Found by** a tester, which was a model, on real processes.

**How it showed.** A peer whose disk took no writes stayed one of a shard's 8 owners, and pulled nothing. New items had 7 copies, `status` counted 8, and other peers could not retire, since it could never show those items.

**Cause.** A faulty peer kept every shard that it had whole, and 31 of 32 items pass for whole.

**Fix.** It keeps a shard for 45 s, in case the fault clears, and then only while no sound holder may have more. It serves what it has yielded, and says that it has not caught up on it. `status` counts surplus only if that lacks nothing, since it will not catch up.

**Test.** `TestOwnersWhoseDisksHaveFailedGiveUpTheirPlaces`.

**Cost.** A disk that fails for over 45 s, while blocks arrive, has its shards copied to others.
