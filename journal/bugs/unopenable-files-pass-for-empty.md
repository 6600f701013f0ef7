# Files with the wrong owner passed for empty

**Found by** a tester, which is a model, on real processes. After one run as root, a peer could not open its files of bundles. It listed none of 20 blocks, said that all was well, and retired with the last copies.

**Cause.** A refusal to open a file was taken for bad sectors, and those were reported nowhere.

**Fix.** Such a file is [unread](retire-after-read-errors.md). The state is `disk_failing`, with the file and the reason. It is never given up as a bad sector, and is listed again once it opens, with no restart.

A link to a data file on another disk was left out of the folder's list, and so passed for no file. A start refuses it, and names it.

**Tests.** `TestUnreadFilesAreReportedAndKeptUntilTheyCanBeRead`, for each kind of file, and `TestALinkToAnotherDiskDoesNotPassForNoFile`.

**Cost.** The peer cannot retire until the file can be read, or is removed.
