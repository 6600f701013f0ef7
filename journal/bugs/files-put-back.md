# A peer wrote over data files that had been put back, and retired over them

**Found by** a tester, which is a model, on real processes.

**How it showed.** A last holder started with its files away. They were put back, as `/health` advised. New blocks then went over the returned contracts, and about half of 32 blocks were lost.
A peer whose files of bundles came back retired, and said that its folder could go, with the only copies in it. So did one whose files were still away.

**Cause.** The store took the lengths that it found at its start as true for good. It looked for files that had become shorter, and for longer ones only among the bundles that the roll missed.
A file that was awaited held back a sweep, but not a retirement.

**Fix.** A data file that is longer than its table is synced, charged to the capacity, and listed afresh. The store looks before each write, drop, sweep and retirement, and every 10 s.
Such a file takes no writes until it has kept its size for 15 s: a slow copy would go on over them, and a replay of the journal over the copy.
A retirement waits for an awaited file, and says so.

**Rejected.** Making an awaited file a doubt. That also stops the drop of its shard for 30 days, though a drop harms no file that is away.

**Tests.** `TestNothingIsWrittenOverAFileThatIsPutBack`, `TestFilesThatNoRollNamesAreNeitherDroppedNorSwept` and `TestALastHolderDoesNotRetireOverFilesThatWereAway`.
On real processes, 32 blocks of 32 now trace in the first two cases, and in the third `retire` was still waiting after 200 s.

**Cost.** One `stat` for each file that a batch touches. A peer that has lost a file for good, and has not fetched its blocks again, retires only after 30 days or once its roll is removed.

**What is left.** A file that arrives between that `stat` and the write, which is one fsync, is still written over. So is a copy that pauses for over 15 s.
An operator who replaces a newer file of the same name loses what that had. `TestAFileWhoseNameIsTakenComesBackAsSalvage` holds the safe way, which the manual now gives.

**Elsewhere**, by reading only. A bridge lists its folder before each new file of receipts, and takes an unused number. A peer does replace a tip of its history that is put back while it runs,
but with the one that it has caught up to, and it can glean its own blocks' header hashes from its items.

## It came back: a file that arrives during a write

The check of a file's size and the write to it were one fsync apart, and a new file took the name of the one that was away. A model put the file back in between, and 4 of its 8 blocks were overwritten.
Now [no name is used twice](../deleting.md), and the 15 s of quiet are gone. `TestAFileMayArriveAtAnyMoment` puts the file back at each disk operation of a start and a write.
