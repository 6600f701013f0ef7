# After one loss, a bridge saw no other until it had read the whole chain

**Found by** a tester, which is a model, on real processes. Behind a source of 2 Mbit/s, the blocks of a second loss were still refused after 200 s, where the first took 98.

**Cause.** Lost locators are found by reading every block again. That ran in the loop which takes the censuses.

**Fix.** It has a goroutine of its own. Rescans that fall due meanwhile are merged, and made next.

**Test.** `TestALostBlockIsPublishedAgainWhileTheChainIsReadForLocators`.

**Cost.** Lost blocks and lost locators each have half of the memory that they shared.

**Left.** A second loss of locators still waits for the running rescan to end.
