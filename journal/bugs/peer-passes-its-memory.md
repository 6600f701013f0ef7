# A peer passed 60 MB for the largest blocks

- **Found by:** the outside check's drill `largest`, in five runs of six, with up to 71 MB. [large-items.md](../large-items.md) has the earlier attempts.
- **Causes:** rescues took no turns, so a peer could have three items of 12 MB in hand. A pull that had made way for one left its blobs in memory beside it.
  And a fetch for the cache had no limit: it unpacked up to 15 MiB that the cache of 6 MiB would then not keep. That one was found by reading.
- **Fix:** a rescue waits behind another large pull while that gets 256 KiB a second, and so for a minute at most. Behind a slower one it goes ahead after 5 s, so that no liar holds up a last copy.
  It also waits for the pull that makes way to have ended. A fetch for the cache counts each blob as it unpacks it, and ends at 6 MiB.
- **Runs:** see the table in [large-items.md](../large-items.md#runs).
- **Still open:** the margin is about 1 MB. Profiles of the worst peers show one item, not two: 13 to 15 MB of code, 2 to 4 of it packed again for the disk, and 2 for the VM, beside what any peer takes.
  A write, or a rescue behind a slow source, can still be a second one. Keeping the blobs on disk until all have come would end that, but needs room that the store accounts for, and was not tried.
  `TestRescuesFromSlowSourcesHoldTwoLargeItemsAtMost` shows it, under the build tag `open`. A plain cap was rejected on paper: two sources that trickle would then hold up a last copy.
- **Tests:** `TestARescueWaitsOnlyBehindAPullThatIsBrisk`, `TestAPeerUnpacksNoMoreForItsCacheThanThatHolds`.
- **Cost:** the rescue of one large item may wait for another's. A hot item of more than about 3 MB is no longer cached.

## A second attempt

Profiles showed that 12.3 MB of code took 13.6. The decoder allocates 16 bytes to spare, which puts the longest code into the next size of object. A blob is now unpacked into a scratch buffer and copied,
at the cost of that copy (`TestTheLongestCodeUnpacksToNoMoreMemoryThanItsLength`). **That is not enough.** In three runs of the drill the worst peer took 58.0, 60.5 and 59.4 MB, and the second worst 54.7, 57.5 and 56.0. One run before had 60.1.

These blocks are not the worst, and [no peer can check every legal block in 60 MB](extreme-blocks.md).
