# A hung disk, and "all is well"

**Found by** a tester (a model), on real processes. A bridge on a frozen file system said `up_to_date` while blocks piled up, and a peer whose reads hung said `serving`.

**Cause.** A bridge timed no call to its disk, and took its figures from what it had last saved. A peer timed only changes, with one clock, which any call that ended set back.

**Fix.** `disk.Timed` times every call by itself, reads too, and leaves out pauses of the process. Peers and bridges both use it, and say `disk_failing` while a call has waited a minute.

**Tests.** `TestOneHungCallIsAFaultThoughOthersEnd` and `TestHealthSaysThatTheDiskHangs`. Both failed without it.

**Cost.** A timer for each read. A peer on which one call takes over a minute now takes nothing new meanwhile, even if others end.
A hung read is noticed only once something reads that file.
