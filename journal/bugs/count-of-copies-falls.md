# A peer's count of copies fell when replaced peers returned

**Found by** the project's own browser test, which failed about one run in eight, and had been loosened.

**How it showed.** On the release, 4 of 16 peers were away for a minute. 28 s after their return the count on five others fell, to as few as 4, for 20 s. A second run had no fall.

**Cause.** The count was of whole copies. Those that return lack the blocks from before the bridge noticed them, and those that stood in lack the blocks after. Each fetches or gives up
its share only when its own horizon moves, which is every 20 s. If the watcher's moves first, no copy of either group is whole, although every block has its eight.

**Fix.** The reported count keeps a holder for 45 s after its copy was last whole, unless its tallies fall. It decides nothing: repair and dropping go by whole copies. The page's "best of four answers" is gone.

That left a fall in 3 runs of 12, on crowded cores. A returning peer waited 20 s before it fetched what it had missed, and meanwhile stand-ins gave way and became mirrors, which do not count.
So a restarted peer's horizon jumps to its first new checkpoint, and a holder that has just become a mirror has the same 45 s.

**Tests.** `TestTheCountHoldsUpWhileHoldersLackDifferentNewBlocks`, `TestTheCountFallsAtOnceForALoss`. The browser test demands 8 again, on the page and in `/status`.

**Cost.** A new block that truly has too few copies shows in the count up to 45 s later.

**Wrong turns.** Working out each block's copies from the changes of the tallies fails in the one step that has both gaps. The first form timed the 45 s from the last plan in which the copy was whole, but a quiet peer plans only every 90 s.
