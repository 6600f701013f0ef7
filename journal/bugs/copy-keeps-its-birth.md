# Two kinds of restore passed for a restart, and a second history was signed

**Found by** a tester, which is a model, on real processes.

**How it showed.** On ext4 with 128-byte inodes, 4 of 12 restores by `cp -a` went unnoticed. On any ext4, so did 6 of 6 by `cp -alf` from a backup of hard links.

**Cause.** [A mark](restored-in-place.md) names its inode and time of creation. The first file system keeps no such time, the zero was believed, and marks take turns among a few inodes.
A hard link is the old mark itself; the folder's birth catches it only if the folder is replaced too.

**Fix.** Without a time of creation, a mark names its file handle, which has the inode's generation. With neither, no mark counts as an original.
A signer holds the old mark open while it replaces it. If that still has a name afterwards, it gets the new mark's text, which names another birth, before anything is signed.
The word of `--restored` also follows from the mark's text, or it would be the same each time that link came back.

**Tests.** `TestACopyShowsWithoutTimesOfCreation`, `TestAWordVouchesForOneRestoreOfABackup`, `TestALinkToAMarkThatWasLeftBehindClearsNoCopy`, and a fifth way to restore in `TestNoRestoreOfANodeGoesUnnoticed` and the attester's twin.

**Cost.** One more open for each mark, and an fsync once after a backup of hard links. On a file system with neither times nor handles, a signer needs the word at each start.

**Rejected.** Taking a mark with two links for a copy: that refuses the live folder after each such backup, and not the restored one once the backup is deleted. Spoiling the old mark first: a crash would then look like a restore.

**What is left.** Removing the live mark by hand leaves its link sound. [So did a crash](three-gaps-in-the-marks.md).
