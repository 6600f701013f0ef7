# A table of the dead hid the one live peer of a long root file

**Found in** [the project's own records](../dead-tables.md).

**Cause.** A search on a silent line gave every second test to one of the root file's peers, and so had time for about four.

**Fix.** After six tests with no answer at all, it asks 16 of them at each test, as a new client does. Each is asked once.

**Test.** `TestATableOfTheDeadDoesNotHideOneLivePeerOfALongRootFile`.

**Cost.** A search on a dead line calls each of the root file's peers. An overload that brings any answer, even "busy", does not set that off.
