# After 2 s of read errors, a peer retired with the last copies

**Found by** a tester, which is a model, on real processes. Reads failed while a last holder started. It listed no bundles, said that all was well, and `retire` said that the folder could be deleted.

**Cause.** Unreadable frames were left out of the tables, and nothing outside the store could learn that. Only a scrub looked again, up to a day later.

**Fix.** `Store.Doubts` names the shards with unread data, also those that list nothing, and a retirement waits for them. The peer's health, log and metrics show them. They are tried again every 10 s at first.

**Tests.** `TestUnreadFilesAreReportedAndKeptUntilTheyCanBeRead`, `TestABadSectorWhoseItemsAreBackRaisesNoSuspectedLossAfterARestart`, `TestAVolunteerIsToldWhatHappens`.

**Not built.** At first any unread byte made the state `disk_failing`. A supervisor that restarts on that would restart a peer with one bad sector for ever, so only a file that gives nothing does.
