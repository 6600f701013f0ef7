# A block counted as stored without its locators

**Found by** a tester, which is a model, with a proxy that cut the feed's answer short.

**How it showed.** The block was stored and settled, and 62 of its 64 transactions were `not_found`.

**Cause.** The bridge verified each item that it was given, and never that it had been given all.

**Fix.** It makes the locators from the bundle's verified head, with the method by which peers rebuild lost ones, and ignores the source's.

**Test.** `TestLocatorsThatTheSourceLeavesOutAreStored`.

**Cost.** Each head is opened once more, and no locator has to be verified. It was not timed.
