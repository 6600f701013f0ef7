# Read errors at a start emptied the journal unread

**Found by** a tester, which is a model, on real processes, and at the same time by reading the replay for [two bad sectors](two-bad-sectors.md). After a power loss, reads of the journal failed during one start. Its confirmed items were gone for good.

**Cause.** The replay stepped over what it could not read, as over a bad sector, and then emptied the journal.

**Fix.** A journal with two unreadable sectors or more is renamed to a file of salvage. That is tried again until all of it has been read, and holds back a retirement and a sweep meanwhile.

**Test.** `TestAJournalThatCannotBeReplayedAtTheStartIsKept`.

**Cost.** If its sectors are bad for good, the file keeps its room until the operator deletes it.
